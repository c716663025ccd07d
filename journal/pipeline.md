# Execution as a job, after the vote

Execution started at the lock and blocked the event loop. A block's verification, execution and network rounds therefore waited
for each other, and four cores gave 1.1 times the goodput of one.

All runs below last 4 to 7 s on a shared host, whose speed varied by 30% between them. Compare only within a table row.

## The job owns the executor

An executor behind a lock would let several blocks queue on its thread, but any read from the event loop could then wait for a
block. The job instead takes the executor and returns it, so the compiler shows that nothing else reaches it.

| Need | While a block executes |
|---|---|
| Admission, timers, disk reports, key generation | The immutable status of the previous block |
| Commits, results of tree jobs and compilations, leases | Queued commands |
| Slices of the newest certified block | Segments that the block has handed over. Older ones wait for the executor |
| Monitoring | A report that is renewed before a job if it is 500 ms old |
| A rollback or the start of a state sync | They wait |

The event loop starts the next job as soon as it sees the result, before the other inputs of its round.

## Execution after the vote

Consensus allows a share for any rank up to the lock. An equivocating leader could thus get a share for an executed sibling of
the locked block, so the replica withholds the header until the block is in the chain to the lock. After one discarded block, a
view gets no further speculation.

| Median of `set_profile`, in ms | At the lock | After the vote |
|---|---|---|
| `peer_mix`, 15,000/s, 7 replicas on 7 cores | 27.8, 28.6 | 14.7, 23.7 |
| `beryl_peak`, 27,000/s, 4 replicas on 8 cores, tmpfs | 52.5, 55.7 | 35.4, 45.9 |
| `beryl_peak`, 15,000/s, 4 replicas on 4 cores, tmpfs | 12.9, 18.0, 17.6 | 19.5, 17.7, 23.8 |

The last row is worse in two of three pairs. Without a disk or a network there is no wait to hide, but the cause of the loss is not known.

A rollback keeps the cached rows of all services that the discarded blocks neither wrote nor created. The first version dropped
only the written ones, which was wrong: a discarded service ID is allocated again, and an import writes past the cache. A model
review found it. The scheduler and the invocations are still reloaded.

## Threads

| `beryl_peak` at saturation, 4 replicas, no guest threads | Operations/s | Busy share of a core |
|---|---|---|
| One core each | 26,000 | Process 0.96 |
| Two cores each | 41,300 | Execution 0.94, event loop 0.17, verification 0.07, own batches and replies 0.03 |

Execution is three quarters of the work, so further cores help only inside it. A group of one replica on four cores, with
guest threads, reached 47,600/s: its execution thread was 0.94 busy and each guest thread 0.3. The serial part of a block is the
limit. A group of 4 on 16 cores was not measured here.

A replica counts the duration of a threaded execution as a round of its event loop. Otherwise standby and resignation would not
see a slow machine.

## Not kept: batches timed by the execution

The guess was that the execution thread idles while the group waits for a certificate. In `experiments/execution-overlap`, members
send their batches so that the next block is stored when the execution ends. But at saturation, full batches already overlap blocks.

| 4 replicas on 8 cores | On the certificate | Timed by the execution |
|---|---|---|
| Operations/s at saturation, three pairs | 42,800, 31,300, 31,700 | 37,600, 31,200, 32,100 |
| Median at 27,000/s, in ms | 35.4, 45.9 | 32.2, 41.4 |
| Cores at 27,000/s | 5.8, 5.9 | 6.4, 6.7 |

It trades a tenth more CPU time for a tenth less latency, and adds a controller.

## The simulator

With durations for these jobs, 150 seeds start a pause 515 times, a standby for slowness 126 times, a resignation 29 times and a
reduced admission window 1,091 times. The new timing also exposed a fault of the simulated client, which signed an update again after
`RetentionPassed` and so ran it twice.
