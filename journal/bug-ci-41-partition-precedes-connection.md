# ci-41: two partition tests assumed that all replicas are connected after a deployment

**Found by** a model, in 2 of 47 runs of the suite, at load averages of 245 and 350 on 32 cores.

| Test | Symptom |
|---|---|
| `partitioned_replica_declines_and_catches_up_after_healing` | The status request before the partition ended with "nothing was received for 5s" |
| `partition_silences_a_replica_until_it_heals` | The connection that should time out had ended before the partition |

**Cause.** A deployment needs only a quorum, and in each run a replica was silent for 5 s. The likely reason is the load of the module: a replica that
is slower than its peers waits for it in `SharedLoad::complete_load`, on its event loop if it executes there. A backtrace from another run shows that wait.

**Fix.** Before the partition, each test waits until the replica that it observes has three peers. No assertion on the partition has changed.

**Test.** With that replica paused for 9 s during the load, the first test failed 4 of 4 runs before, and passes 4 of 4. The second failure was not reproduced.

**Limit.** The wait of the event loop remains, so on a starved host a replica can lose its connections during a deployment. It then reconnects.

**Cost.** None. No attempt failed.

**Review.** Model-reviewed by the tester "narrow": it is as strict.
