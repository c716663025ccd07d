# deploy-5: the argument of a timer is converted within a tagged enum

**Found by** a model, as the tester "deploy".

**Symptom.** `Bonus` ran as `Unknown`, and 16777217.5 as 16777218.

**Cause.** Only formats showed a conversion, and that of a tagged enum is `Any`.

**Fix.** The query `__check_argument` compares each argument with its round trip, like a stored value. Only the new module
needs it.

**Test.** `opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails`.

**Cost.** With the other changes to the value check, the example modules grow by 10 to 30 kB.

**Limit.** An opaque parameter type without `Serialize` has no round trip.
