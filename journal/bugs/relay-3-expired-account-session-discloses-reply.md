# relay-3: a refused device gets the stored reply once the session of the account key has expired too

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "relay", in the fix of [keys-1](keys-1-expired-session-gets-reply.md).

**Symptom.** Each signer needed a session. After all had expired, a device without one, and the first signer, got the stored reply.

**Cause.** Two kinds of evidence of [devices-6](devices-6-device-list-discloses-reply.md) assumed that the account key is admitted: that it had sent
the update, and that the device ends at its last read. A service can also revoke it by a write.

**Fix.** Both need an account key that is *exempt* from the check: it reads no entry that the device does not, and not both the time and a value that contains it.
Its own update counts only while its inputs are unchanged. If it is not exempt, an end at a rewritten entry counts only if no read of the time follows.
A trial that ends early is also no evidence if an unknown device repeats the update.

**Test.** `refused_devices::generated` has account keys that are refused or checked like a device, and checks that read a setting. It disclosed 254 replies before.

**Cost.** An admitted device loses the outcome if its trial fails after a read of an entry that the update does not write, such as a fee, and the account key is
checked too or the inputs have changed. That entry could be the lifetime of the sessions. No attempt failed.
