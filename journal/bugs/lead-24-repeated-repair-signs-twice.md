# lead-24: a repeated `ssc stream repair --between` signs a second repair

**Found by** a model, by reading.

**Symptom.** After a timeout, the command says to repeat it. That restarted the streams again, which ends the open calls with an unknown outcome.

**Cause.** Only the form without `--between` looked for a pending repair.

**Fix.** The command waits for a repair of the pair that one of the two groups has yet to apply.

**Test.** `repeated_repair_between_two_groups_signs_nothing_until_both_have_applied_the_first` in the end-to-end tests.

**Cost.** The pairs of a group of which at most f members answer get no second repair until it returns, and the command [says so](sectors-3-repair-exits-without-repair.md).
