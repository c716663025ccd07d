# The trial of an upgrade fails if a replica is silent for 5 s

**Found by** `.ci/run`, on a host with a load of 120.

**Symptom.** `ssc cluster upgrade` refused with "replica 0.3 is unreachable: nothing was received for 5s".

**Cause.** The command polled each trial over one connection, and took the first connection error as its result.

**Fix.** It repeats each request for up to 20 s. The ID of the trial stays, so the replica starts no second one. The released command of version 4 still refuses, so the migration's tests repeat it
once after exactly that refusal. `unfinished_work_of_the_old_binary_continues` lacked that at first, and failed so in a run with a load of 110.

**Test.** `trial_outlasts_a_replica_that_is_silent_for_longer_than_a_connection_allows` pauses a replica for 8 s during its trial.

**Cost.** The refusal for a member that is down and not excused takes 20 s.
