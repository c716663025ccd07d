# connectors-6: With the first cluster file, the CLI gives up within 15 ms if a group's old addresses serve another cluster

**Found by** a model, as the tester "connectors".

**Symptom.** With the first cluster file, `ssc query` failed at once when another cluster served the old addresses of a group.

**Cause.** An operation ended when all members had a mismatch, before another group could report their new addresses.

**Fix.** A mismatch ends an operation at once only in a cluster of one group.

**Test.** `other_groups_are_asked_for_the_addresses_of_a_silent_or_foreign_group` in `ssc-client/tests/recovery.rs`.

**Cost.** With several groups, a wrong cluster file or version is reported after `connect_timeout`. No attempt failed.
