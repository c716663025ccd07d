# badge-1: a device gets `withheld` for its own payment if the method records the device and the time

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `every_admitted_device_and_even_a_refused_account_key_get_the_stored_outcome`.
The rest describes the trials of version 3.

**Found by** a model, as the tester "badge". Version 2 gives the reply. The fix of [kiosk-1](kiosk-1-encoded-device-key-discloses-reply.md)
extended the bug from a stored `PublicKey` to its text.

**Symptom.** A method checks the device, and stores it with the time in the account. If it awaits, or the funds are spent, the retry of the same device
is withheld. Nothing runs twice, and the account key gets the outcome.

**Cause.** `has_expirable_device_value` takes that value for a session that may have expired.

**Why it stays.** No fix was built. A method that refuses an expired session after its await has the same trial. Skipping a value to which the
update itself has added the device would help only the first payment. Undoing kiosk-1 would disclose replies to lost devices, which is worse.
