# estate-2: `ssc cluster recover` cannot restart a migrated or restored group from at most f survivors

**Found by** a model, as the tester "estate".

**Symptom.** Three of four members lost their disks before the first certificate. The command failed with "still catch up", while they stayed at height 0.

**Cause.** A member fetched the uncertified checkpoint only if f + 1 members named it, and the command waited for that before it asked the operators.

**Fix.** Such a member reports that it waits, and counts as one that has lost its disk. Once the operators have approved the restart, it fetches the checkpoint that all their survivors name.

**Test.** `migrated_group_restarts_from_one_survivor_before_its_first_certificate`.

**Cost.** No certificate covers that state, so a compromised survivor could forge it. The command needs `--accept-loss-after-height`, and trusts the survivors in that case anyway. No attempt failed.
