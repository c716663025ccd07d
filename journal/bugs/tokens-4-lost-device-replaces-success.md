# tokens-4: the recorded refusal of a lost device replaces a success without effects

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "tokens". The first fix of [relay-2](relay-2-refusal-uses-up-key.md) introduced it.

**Symptom.** The account key got `Ok(code)` for a key, and after the retry of a lost device, whose refusal was counted, `Ok(None)`.

**Cause.** A retry with effects replaced a stored outcome whenever the account key had no effects.

**Fix.** No retry replaces a stored outcome.

**Test.** `refused_devices::generated::error_of_an_admitted_signer_stays_the_outcome_of_its_key` has recorded refusals, and failed before.

**Cost.** [relay-2](relay-2-refusal-uses-up-key.md) is open again. No attempt failed.
