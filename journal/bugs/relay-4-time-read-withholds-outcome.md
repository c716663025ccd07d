# relay-4: a method that reads the time withholds the outcome from the device that has just paid

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "relay". The fix of [keys-1](keys-1-expired-session-gets-reply.md) introduced it.

**Symptom.** A payment took a timestamp, read a fee and checked the funds. The immediate retry of its device was withheld.

**Cause.** Any read of the time counted as a changed input.

**Fix.** It does only if the trial has also read an entry that contains its signer, because nothing else can expire for one device.

**Test.** `refused_devices::generated` has timestamps and fees, and withheld those outcomes before.

**Cost.** A refusal by the time alone, which the account key gets too, does not withhold the outcome. No attempt failed.
