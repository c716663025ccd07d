# operations-4: overlapping `ssc node drain` commands succeeded for two members of a group of 4

**Found by** a model, as the tester "operations".

**Symptom.** With two commands per host, `ssc node drain` exited with 0 for two members of a group of 4.

**Cause.** The drain was one flag. A command whose second check failed cleared it, also after another command had succeeded. The wait for
the handover set it again without a check.

**Fix.** Each command holds the drain under a random number, and releases only its own hold. Its wait fails if a cancellation or a restart
has removed that hold.

**Test.** `a_refused_drain_does_not_end_the_drain_of_another_command` in `ssc-cli` failed before.
`a_replica_drains_until_its_last_holder_releases_it` in `ssc-replica` covers the steps.

**Cost.** A new admin command. A replica accepts 1,024 drains between two restarts or cancellations.
