# tokens-2: a refusal that reads a second entry keeps the key, although the account key would pay

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "tokens". The first fix of [relay-1](relay-1-error-of-admitted-device-frees-key.md) introduced it.

**Symptom.** The `Err` for a lost device contained a reason from a second map. The key kept that error, and no signer could pay with it.

**Cause.** The device read further than an unknown one, so the payments of that device and of the account key counted as recorded refusals.

**Fix.** An outcome that the account key does not get frees the key, unless the account key gets an error before any read. The file of relay-1 has the whole rule.

**Test.** `refused_devices::generated::refusal_without_an_effect_leaves_the_key_to_an_admitted_device` has refusals with a second read and accounts without funds, and failed before.

**Cost.** Parts of relay-1 are open again, for methods that refuse the account key. No attempt failed.
