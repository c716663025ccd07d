# wires-2: the lookup of the device that sent a long update goes from `pending` to `withheld`

Found by a model, as the tester "wires". The fix of [known-15](known-15-lookup-outside-the-scope.md) introduced it. The update outlasted the retention, and
was a waiting retry or belonged to a service that moved.

**Cause.** The record of its service expired with the retention of the acceptance. Only the last transaction of an update in the same group renewed it.

**Fix.** The request ledger owns these records (`requests/delegated_updates.rs`). One has no expiry while its request is pending, and gets that of the outcome
wherever an outcome is recorded.

**Test.** `identity::device_looks_up_its_long_update_however_that_completes` covers a retry, a move and a deletion.

**Cost.** One more write per update of a device, and its service name in memory while it is pending.
