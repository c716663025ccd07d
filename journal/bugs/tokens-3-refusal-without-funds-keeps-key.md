# tokens-3: a refusal keeps the key if the account lacks funds at that time

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "tokens". The first fix of [relay-1](relay-1-error-of-admitted-device-frees-key.md) introduced it.

**Symptom.** An unregistered or expired device was refused while the balance was 0. After a deposit, the account key got that refusal for the key.

**Cause.** The key was freed only if the last reads showed that the account key got further. They do not if it skips the check.

**Fix.** An outcome that the account key does not get frees the key, unless the account key gets an error before any read. The file of relay-1 has the whole rule.

**Test.** `refused_devices::generated::refusal_without_an_effect_leaves_the_key_to_an_admitted_device` has refusals with a second read and accounts without funds, and failed before.

**Cost.** Parts of relay-1 are open again, for methods that refuse the account key. No attempt failed.
