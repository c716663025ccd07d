# lead-24: a repeated `ssc stream repair --between` signs a second repair

**Found by** a model, by reading.

**Symptom.** After a timeout, the command says to repeat it. That restarted the streams again, which ends the open calls with an unknown outcome.

**Cause.** Only the form without `--between` looked for a pending repair.

**Fix.** The command waits for a repair of the pair that one of the two groups has yet to apply.

**Test.** `repeated_repair_between_two_groups_waits_for_the_pending_one` in the end-to-end tests.

**Cost.** A group of which at most f members answer counts as having applied no repair, so its pairs get no second one until it returns.
