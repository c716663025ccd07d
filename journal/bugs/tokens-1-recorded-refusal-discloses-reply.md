# tokens-1: a lost device gets the stored reply of an update without effects if its refusal is recorded

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "tokens". The first fix of [relay-1](relay-1-error-of-admitted-device-frees-key.md) introduced it.

**Symptom.** A method counted the refusals of lost devices, and gave a code to all others without a write. The retry of a lost device got the stored code.

**Cause.** A trial with effects counted as admitted if an unknown device had none. Under a deny list, the unknown device is the admitted one.

**Fix.** That rule is removed. The file of relay-1 has the whole rule.

**Test.** `refused_devices::generated::error_of_an_admitted_signer_stays_the_outcome_of_its_key` has recorded refusals, and failed before.

**Cost.** An admitted device whose retry would now succeed may get `withheld` instead of its stored error. No attempt failed.
