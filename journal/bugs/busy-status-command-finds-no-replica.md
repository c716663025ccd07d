# busy-status: a command finds no replica while all execute a long block

**Found by** CI. `export_continues_after_an_upgrade_during_an_erasure` failed once, because `ssc cluster upgrade` of version 4 said "no replica in .ssc/cluster.toml answers".

**Cause.** On a contended host a replica drops to one thread, and executes blocks in its event loop. The only replica of that test executes blocks with thousands of rows, and
was built without optimization. The command waits 2 s for a first status, and 5 s for any message during the trial. The log of that run was cut, so the cause is inferred from these runs,
each of six copies of the test on four shared cores:

| Binary of version 4 | Threads | Load average | Failures |
|---|---|---|---|
| Unoptimized | Default | Up to about 100 | 3 of 6, with "nothing was received for 5s" |
| Optimized | Default | Up to 140 | 2 of 6, likewise |
| Unoptimized | `SSC_THREADS=2` | Up to 170 | 0 of 6 |

**The test.** The released binary cannot change. The test now fixes the thread count at 2, which keeps the execution off the event loop. Its load and its assertions are the same.
The old releases are also [optimized again](../old-release-builds.md#optimized-again). Another model found no assertion weaker, and that the setting avoids this limit.

**Open in version 5,** whose replicas choose their threads in the same way. The command fails with a clear error, and can be repeated. No fix was built: a rule on the mean duration
would miss the first long block after a pause, and a thread for every block costs two switches, which is what one thread saves on such hosts.
The expected failure is `long_blocks_stay_off_the_event_loop_of_a_contended_replica`.
