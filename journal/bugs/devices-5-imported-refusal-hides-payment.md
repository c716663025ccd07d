# devices-5: a retry gets an imported `None`, although its key has paid

**Found by** a model, as the tester "devices". It is the rest of [retries-5](retries-5-imported-error-hides-payment.md).

**Symptom.** One export held the `None` of a run without effects, and another the payment of a later run. After both were imported in turn, the retry got `None`.

**Cause.** An export did not say whether a key had effects, so only the variant `Err` told the two runs apart.

**Fix.** Such a key is exported as the new `StateEntry::KeyWithoutEffects`.

**Test.** `lifecycle::continuation::of_two_imported_runs_only_the_one_with_effects_answers_a_retry`.

**Cost.** Version 2 cannot import such an export. Its own exports lack the information, so two of them are still told apart only by `Err`.
