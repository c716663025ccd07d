# estate-3: after the remedy for a corrupt state file, the other replicas of that host are never migrated

**Found by** a model, as the tester "estate".

**Symptom.** `ssc migrate` failed on replica 0.3, also after `--replica 0.3 --without 0.3`. Replica 1.3 of that host stayed frozen.

**Cause.** The command ended at the first group that failed, and a repetition converted the excluded member again.

**Fix.** It migrates every group, and then reports all errors. A member that was already set to fetch its state stays so if its conversion fails again, and the command prints the cause.

**Test.** `failed_conversion_blocks_neither_other_groups_nor_a_repetition`.

**Cost.** None. No attempt failed.
