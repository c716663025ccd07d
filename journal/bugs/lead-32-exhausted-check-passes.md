# lead-32: The check of a resumed transaction passes when it runs out of fuel

**Found by** a model, by reading.

**Symptom.** An invocation read 150 large values and then a renamed field as `None`, and committed.

**Cause.** After 1 billion fuel, `find_unsafe_access` passed all further values, and the timers passed too.

**Fix.** The check gets 128 times `max_transaction_fuel`, and fails the transaction if that is used up. Its queries share that budget instead of
having 300 million each. A deployed module with the SDK of version 2 keeps the earlier rule ([deploy-9](deploy-9-quadratic-value-check.md)).

**Test.** `last_value_of_a_large_read_is_checked`, `resumed_transaction_fails_if_its_check_runs_out_of_fuel`.

**Cost.** With the default limits, one such transaction can delay its group for up to 6.4 billion fuel.
