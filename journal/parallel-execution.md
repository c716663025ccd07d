# Running guests on several threads

Figures are µs per operation of `cargo run --release -p ssc-execution --example beryl -- GROUPS peak THREADS FACTOR`, without
LTO, on a shared 32-core AMD EPYC virtual machine. Builds with one thread ran at the same time on one core, three times. Only
the figures of one row are comparable.

## Problem

Four cores gave a replica 1.1 times the goodput of one. Guests took credits and sequence numbers through the mutable state of
the whole group, each task depended on the fuel of the previous one, and each module had one instance.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Parallel semantics: each service gets a part of the credits and limits per wave | Limits become inexact, and one core pays for the separate merge |
| Always run optimistically, and repeat a conflicting task | On one core, an overloaded callee would make its callers run twice |
| Serial semantics, with workers that speculate ahead | Exact, and one thread does no further work. The bookkeeping stays serial |

So an exact run still acquires its credits at once, and only workers have no access to the ledgers. Speculation needs a
predictable order, which the waves of the scheduler give. Beryl's mix then had no conflict in 365,000 adopted results.

A worker that overlaps with the serial execution cannot read the state tree, which that execution writes. It has only the row
cache. Workloads that miss it alternate between all threads speculating and the serial execution. That mode is tested for its
results, but its speed was not measured.

## One core

| Change, by itself | Before and after | Gain |
|---|---|---|
| A log of writes per service instead of a `BTreeMap` of `Bytes`, and gets that borrow; before turns existed | 28.6, 25.0, 22.1 → 28.2, 24.7, 21.6 | 1.6% |
| Queries grouped by module and service, as a prototype | 20.1, 25.7, 21.2 → 19.8, 25.2, 20.8 | 1.8% |
| Turns grouped by module, as a prototype | 20.1, 25.7, 21.2 → 19.6, 25.2, 20.5 | 2.5% |
| Both groupings, with their bounds on the reordering | 26.0, 25.8, 29.5 → 24.8, 24.7, 28.1 | 4.6% |
| Prefetching a row and its successor before a write (not kept) | 24.8, 24.7, 28.1 → 24.8, 24.8, 28.2 | None |

Writing a key once per turn, writing to the memtable without `Bytes`, and resolving each queried service once were not
measured by themselves.

## Several cores

Wall time for one group and 1,125 operations per block, in three alternating runs on four cores that ran nothing else of ours:

| Build | 1 thread | 2 threads | 4 threads |
|---|---|---|---|
| The serial execution waits for a running worker | 15.3, 12.6, 14.1 | 17.0, 15.8, 14.6 | 8.7, 9.0, 8.0 |
| It runs a later turn in the meantime | 14.9, 18.2, 14.0 | 14.1, 13.4, 11.3 | 12.9, 7.8, 8.1 |

The guess was that the serial execution would balance the load by running the turns that no worker has started. With one
worker it never found one: it waited for each turn, and by then the worker had started the next.

A saturated group of one replica completed 57,600 operations/s of `beryl_peak.toml` on four cores and 30,800 on one, in one
run each.

**Not kept.** Prefetching the workers' allocations and the job buffers for writing, together with encoding the slots of a
resumption instead of sharing their reference counts: 9.8 before and after, as means of six runs with four threads that ranged
from 7.8 to 13.9.

## The profile after these steps

With four threads, the serial execution is the limit. It spends about 65% on outcomes, queues, credits and the memtable, 11%
on predicting turns and handing them over, 10% on the answers of queries, 5% on running queries, and 3% waiting for workers. In
the replica, guest code was 4% of that thread. A further gain needs the workers to prepare memtable records and replies too.

## Moving more work to the workers

Timers in the executing thread of one replica on four cores, under a saturating `beryl_peak.toml`, gave these µs per operation. Each range
covers the three busy intervals of one run, and includes the timers.

| Change | Part | Before | After |
|---|---|---|---|
| Workers borrow the task buffers of a queue, and prepare and apply the storage writes | Goodput in two runs, in thousands | 61, 73 | 72, 73 |
| The serial execution submits the writes of its own turns too | Ending turns | 0.84 to 1.10 | 0.55 to 0.74 |
| Workers wake each other while their turns are prepared | Starting a wave | 0.32 to 0.37 | 0.07 to 0.10 |
| Prefetching the requests of queries | Planning and answering | 0.66 to 0.87 | 0.45 to 0.48 |
| Stored tasks are decoded once per block | Decoding | 0.49 to 1.19 | Not measured |

The first change was expected to save a quarter. It gained little, because each turn that the serial execution ran itself waited for the
lock of the memtable and then applied the whole queue. With one replica, goodput on four cores stayed within the noise after all these changes.

One group of 4 on an idle host, before and after these changes and the [chunks of request records](request-records.md), in three alternating runs of 8 s.
The later build also has faster guests and a faster memtable. Some runs on four cores had a send lag just above 10 ms.

| | Before | After |
|---|---|---|
| One core per replica, thousands of operations/s | 30.8, 38.6, 39.3 | 42.3, 45.9, 38.4 |
| Four cores per replica | 64.8, 56.8, 61.2 | 70.2, 65.8, 54.7 |
| Utilization of the executing thread on four cores | 63, 53, 52% | 52, 41, 41% |
| Its µs per operation | 9.7, 9.3, 8.5 | 7.4, 6.2, 7.5 |

Four cores still give 1.56 times the goodput of one. The premise was wrong for a group of 4: no thread is the limit, and a replica uses about two cores.
Every run has about 20 blocks per second of 3,000 operations, which is about what `max_block_fuel` covers.

## Keeping the executing thread busy

A trace showed what idles it. The leader waited for a certificate, and then put the windows of all members into one block, of up to 96 ms of
estimated cost, while the fuel covers about 45 ms. Nothing was left to verify during its execution, and its backlog shrank the windows.

The table has one group of 4 with four cores per replica, offered 150,000 operations/s, with thin LTO. Each run counts the requests that
entered batches in 3.5 s. That overstates the goodput where the backlog rule is off and blocks are unlimited, because their queues can grow.
Other tenants disturbed the host, most during the first run.

| Variant | Thousands of requests/s | Time with a block executing | Blocks with a backlog |
|---|---|---|---|
| None | 38.0, 70.9, 69.3 | 46 to 67% | 31 to 65% |
| Windows of six batches (W) | 67.3, 64.5, 61.9 | 51 to 69% | 36 to 52% |
| A backlog does not shrink the window (B) | 57.0, 61.6, 74.6 | 62 to 66% | 68 to 100% |
| B, and a proposal once 10 ms of batches wait (P) | 84.8, 78.8, 58.6 | 62 to 70% | 78 to 80% |
| B, P, W, and 100 ms more target delay | 66.9, 81.6, 90.8 | 93 to 98% | 100% |
| **P, and blocks of at most 30 ms (L)** | 90.7, 88.5, 88.9 | 74 to 88% | 0% |
| B, P, W and L | 93.4, 94.2, 94.1 | 75 to 90% | 0% |

The guess that the backlog rule alone was the cause was wrong: without it, blocks only grew. P and L are kept for leaders with several
threads, and the limit follows the measured fuel per cost instead of being fixed. L was not measured without P. W would add 5%, but it changes
the overload control of every group, and its cost there was not measured.

The final code, with four cores per replica, without LTO and on tmpfs, in alternating runs of 4 s at a time when the host was faster:

| Offered per second | Figure | Before | After |
|---|---|---|---|
| 112,500, which both complete | p99 of the worst of the last three seconds, in ms | 67, 289, 152 | 58, 62, 96 |
| 180,000 | Goodput in those seconds, in thousands | 75.6, 57.2 | 132.3, 112.8, 114.7 |

The earlier build also wrote the trace. At 180,000, its two runs had a send lag of 15 and 35 ms, and the time limit of the series ended the third.
A minute later, one core per replica completed 40.2, 43.5 and 42.6 thousand of 82,500 per second. The ratio of the medians is 2.7, but those
runs did not alternate with the others, and one core has also reached 53.

With two cores per replica, a block already executed for 83 to 95% of the time, and P and L changed little: 72.7, 67.5, 69.7 → 78.3, 72.6, 67.5.

On one core, a saturated replica uses 84 to 87% of it, and 0 to 7% of the blocks have a backlog. The backlog rule is not the cause of the
unused part: B gave the same utilization, and 46.3, 45.5, 53.0 → 45.1, 46.3, 42.7.

### Other workloads

P and L were switched on and off in one build, in alternating runs of 3 s, with 4 replicas on 8 cores. No difference exceeds the variation
among runs. The p99 is that of the first class of the workload.

| Workload | Figure | Without | With |
|---|---|---|---|
| `peer_mix`, 55,000/s | p99 in ms | 118, 91, 89 | 103, 116, 86 |
| `peer_mix`, 95,000/s, with a send lag of 10 to 285 ms | Goodput in thousands | 90.2, 90.5, 70.1, 77.9, 83.7 | 87.9, 67.7, 92.1, 86.3, 90.5 |
| `large_arguments`, 6,500/s | Goodput in thousands | 4.1, 3.0, 3.8 | 3.6, 4.0, 3.7 |
| `reads`, 81,000/s | p99 in ms | 26, 20, 44 | 23, 18, 29 |
| `beryl_peak`, 90,000/s, two groups with two threads per replica on the same cores, one run | Goodput in thousands | 57.1 | 56.4 |

### Early proposals on one core

In one sample of 2 s with 7 saturated replicas on 7 cores, six cores were idle for 8 to 12% of the time, and one for 23%. The hypervisor took
2 to 3%. The log writes are not the cause: on tmpfs, the replicas used the same 6.2 cores. Four replicas with `beryl_peak` use 3.6 to 3.7 cores.

Neither P nor sending each batch once the share has left (E) fills that time, so neither is kept. The runs last 4 s.

| Workload | Figure | Unchanged | P | E |
|---|---|---|---|---|
| `peer_mix`, 7 replicas, 62,500/s | Goodput in thousands | 44.4, 59.6, 53.8 | 51.2, 58.8, 62.8 | |
| The same, 72,500/s | Goodput in thousands | 56.5, 56.0, 54.7, 51.6 | 53.2, 59.4, 54.6, 53.1 | |
| The same, 45,000/s | p99 in ms | 225, 101, 86 | 258, 90, 182 | 222, 115, 88 |
| `beryl_peak`, 4 replicas, 57,000/s | Goodput in thousands | 42.6, 45.9, 46.2, 47.0, 40.1, 40.5 | 46.3, 47.0, 49.0, 43.9, 37.7, 42.0 | |
| The same, 36,000/s | p99 in ms | 114, 75 | 113, 87 | 137, 182 |

Smaller blocks had one run each, beside the first run of the table: 45.9 with a limit of 45 ms, and 45.6 with P and 30 ms. Clients on the
leader were not tried.
