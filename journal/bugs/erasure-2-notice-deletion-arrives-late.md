# erasure-2: calls that a notice counts run on the successor of their callee

**Status.** Fixed: [no call is declined](../call-windows.md) any more.

**Found by** a model, as the tester "erasure".

**Symptom.** A paused service with 5 declined calls moved, and its previous host was down during `delete --force` and a creation. The new service then ran
one of the calls, or all if its own group was stopped while the previous host returned.

**Cause,** by reading. The host only sends `NoticeDeletion`. It accepts what the previous host forwards before it inducts that message.

**Test.** `moved_calls_are_rejected_while_their_source_and_the_previous_host_are_down` in `ssc-execution`.
