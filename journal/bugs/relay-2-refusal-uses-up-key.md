# relay-2: a refusal without an effect uses up the key, and the admitted device is told that its payment has run

**Status.** Fixed by the [authorization hook](../authorization-hook.md). The test is `refused_update_is_rejected_and_leaves_its_key_to_an_admitted_device`.
The rest describes the trials of version 3.

**Found by** a model, as the tester "relay".

**Symptom.** A method admitted only registered devices. An unregistered phone got an `Err`, and the registered terminal then got `withheld` for the same key.

**Cause.** The account key got the same refusal, so the key was kept. The trial of the terminal had effects and the record had none, which withheld the outcome.

**Failed attempt.** The retry of another device ran if it would have effects in a state in which the first signer still got the stored outcome. That is undone,
because a completed key must never change. The effect may be the record of a refusal, which then replaced a success
([tokens-4](tokens-4-lost-device-replaces-success.md)), and an export omitted the replaced key ([tokens-6](tokens-6-export-omits-replaced-key.md)).
When the refusal completes, [no trial can decide](relay-1-error-of-admitted-device-frees-key.md#what-no-trial-can-decide) that it is one.

**Test.** In `refused_devices::generated::undecidable`, `refusal_that_the_account_key_gets_too_leaves_the_key_to_an_admitted_device` and
`device_that_was_refused_like_the_account_key_runs_after_its_registration` are expected to fail.
