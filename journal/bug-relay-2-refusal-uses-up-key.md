# relay-2: a refusal without an effect uses up the key, and the admitted device is told that its payment has run

**Status.** Open. The reported case is fixed. If the method refuses the account key too, the refused device itself cannot use the key after its
registration: it gets its stored refusal. [No trial can decide](bug-relay-1-error-of-admitted-device-frees-key.md#what-no-trial-can-decide) that case.

**Found by** a model, as the tester "relay".

**Symptom.** A method admitted only registered devices. An unregistered phone got an `Err`, and the registered terminal then got `withheld` for the same key.

**Cause.** The account key got the same refusal, so the key was kept. The trial of the terminal had effects and the record had none, which withheld the outcome.

**Fix.** The retry of another device runs if it would have effects in a state in which the first signer still gets the stored outcome.
[relay-1](bug-relay-1-error-of-admitted-device-frees-key.md) has the whole rule and its cost. A retry that would fail too, for example for lack of funds, is still
withheld, because it looks like that of a refused device after the error of an admitted one. A later retry can run.

**Test.** `refused_devices::generated::refusal_without_an_effect_leaves_the_key_to_an_admitted_device` had 382 violations before.
`generated::undecidable::device_that_was_refused_like_the_account_key_runs_after_its_registration` is expected to fail.
