# ci-41: two partition tests assumed that all replicas are connected after a deployment

**Status.** Fixed, in the tests and in the replica.

**Found by** a model, in 2 of 47 runs of the suite, at load averages of 245 and 350 on 32 cores.

| Test | Symptom |
|---|---|
| `partitioned_replica_declines_and_catches_up_after_healing` | The status request before the partition ended with "nothing was received for 5s" |
| `partition_silences_a_replica_until_it_heals` | The connection that should time out had ended before the partition |

**Cause.** A deployment needs only a quorum, and in each run a replica was silent for 5 s. The likely reason is the load of the module: a replica that
is slower than its peers waits for it in `SharedLoad::complete_load`, on its event loop if it executes there. A backtrace from another run shows that wait.

**Fix.** Before the partition, each test waits until the replica that it observes has three peers. No assertion on the partition has changed.

**Test.** With that replica paused for 9 s during the load, the first test failed 4 of 4 runs before, and passes 4 of 4. The second failure was not reproduced.

**Fix of the replica.** On two cores beside 6 busy loops, the logs showed that wait: a round of the event loop took 8,705 ms, with 2 ms on the CPU. While an uploaded module loads,
blocks now execute on the execution thread, also with `--threads 1`. The test is `no_block_executes_on_the_event_loop_while_a_module_loads`.

**Limit.** A replica with one thread still loads a module on its event loop after a restart or an eviction. That took 330 ms of CPU time for the test service.

**Cost.** None. No attempt failed.

**Review.** The change of the tests was model-reviewed by the tester "narrow": it is as strict.
