# Cold state: overlapping and budgeting the reads that wait for the disk

**Problem.** With a cache of a twentieth of the state and reads of 500 µs, Beryl missed the objective at 1x, and public queries of 100
uncached rows held a neighbour for 4 to 15 s. The prefetcher overlapped four misses per task, and a miss cost no budget.

**Roofline.** A disk that serves 32 reads of 500 µs at once delivers 64,000 reads/s. One transaction with 100 dependent reads takes 50 ms.
From memory, one core does about 70,000 rows/s in queries or timers and 50,000 after awaits. A thread that sleeps for a read costs about 20 µs more on this virtual machine.

[execution.md](../crates/ssc-execution/src/execution.md#disk-reads) describes the design.

## Steps

`experiments/cold-reads`, with one pinned core per replica and the disk model at 500 µs. The machine was shared, and each row has other builds
and another load, so only large differences count. Rows 4 and 5 had a raised scheduling priority. Latencies are the p50 / p99 of a neighbour's updates.

| | Change | Load average | 100 rows: rows/s, ms | 20 rows: rows/s, ms | One row per await: rows/s |
|---|---|---|---|---|---|
| 0 | The prefetcher, with its reads delayed too | Unknown | 250, 5,285 / 10,221 | 1,298, 3,228 / 8,153 | 1,622 |
| 1 | Workers on 32 threads, probes, and the read fuel | 107 | 22,733, 302 / 487 | 24,823, 153 / 267 | 20,908 |
| 2 | Runahead for queries; prefetches in scans; 4 MiB of the cache for new blocks | 79 | 29,250, 303 / 2,411 | 31,720, 125 / 207 | 18,067 |
| 3 | The time of the loads counts as the wait of all threads, if the waits exceed it | 77 | 29,283, 503 / 1,258 | | 15,834 |
| 4 | The same after any wait; 2 to 8 reads in the first pass; two uncertified blocks | 51 | 51,433, 183 / 548 | 39,353, 101 / 172 | 20,596 |
| 5 | A budget of 33 instead of 50 ms, three runs | 195 to 208 | 32,400 to 37,740, 76 to 106 / 158 to 214 | 26,664 to 29,068, 91 to 115 / 169 to 259 | 10,180 to 16,449 |
| 6 | The same at the normal priority, three runs | 62 to 71 | 44,000 to 49,100, 89 to 105 / 168 to 184 | 32,020 to 35,464, 86 to 93 / 153 to 330 | 19,846 to 20,294 |

In rows 1 to 4, the column of 100 rows includes the start of the flood. Rows 5 and 6 have the five seconds after it; the p99 with the start was 235, 478 and 1,229 ms, and 205, 211 and 424 ms.

Beryl at 5x (`workloads/cold_state.toml`, one group of 4 on four cores) had 4 and 8% refused after step 1, and 2% after step 2. After step 4 nothing was refused,
and the p99 of transfers was 434 ms at a load of 61 and 145 ms at a load of 47. At the normal priority and a load of 55 to 63, step 6 met the objective in one run
of three (234 ms), and refused 4 and 8% in the others. A replica needs about 0.6 cores for this load, and got 0.5 in those two.
At a load of 25 to 31, three further runs met it, with 73, 90 and 101 ms. One run of `experiments/cold-reads` at a load of 34 had 32,144 rows/s for 20 rows and 22,695 after awaits;
beside 100 rows, the neighbour had a p99 of 652 ms with the start of the flood and 148 ms after it.

## On a quiet machine

Three alternating runs of each budget, with the rows as above. Beryl ran beside them at 5x on two groups of 4, which shared 8 cores.

| | Budget of 50 ms | Budget of 33 ms, which is kept |
|---|---|---|
| Beryl: p99 of transfers, ms | 323, 395, 706 | 485, 413, 438 |
| Beryl: p99 of feed reads, ms | 158, 180, 476 | 205, 168, 196 |
| Neighbour's p99 beside 100 rows, with the start of the flood, ms | 367, 267, 360 | 231, 258, 179 |
| The same after it | 221, 245, 227 | 128, 128, 168 |
| 20 rows, thousand rows/s | 38.5, 35.9, 35.1 | 34.7, 34.5, 35.0 |
| One row per await, thousand rows/s | 19.1, 18.1, 20.3 | 18.4, 17.0, 17.2 |
| One row per timer, thousand rows/s | 23.1, 24.2, 26.9 | 21.2, 21.0, 20.5 |
| Neighbour's p99 beside the awaits, ms | 446, 396, 406 | 623, 373, 887 |

**With two groups, Beryl at 5x misses the objective,** although nothing is refused. The replicas used 6.7 to 7.0 of their 8 cores, and a call between groups waits for several blocks. Twelve later runs without link-time optimization, beside other benchmarks,
also missed it: 454 to 531 µs per operation in four replicas, and up to 5% refused. The median of transfers was 225 to 507 ms on cores 0 to 7,
and 148 to 477 ms on every second core, where the lowest p99 was 279 ms.

A profile of one saturated replica in one group, on the shared machine, has no dominant cost. There were about 0.7 reads from files and 0.3 sleeps per operation.

| Part | CPU time |
|---|---|
| Sleeping for a read, and its system call | 12% |
| The rest of the gets, most of which find the old size for a put | 9% |
| Scans, mostly their seeks in every run | 11% |
| Waking workers, and rayon's search for jobs | 7% |
| Guests and the rest of the workers | 22% |
| The serial execution | 19% |
| The event loop, with signatures and the log | 15% |
| Flushes and merges | 6% |

One closure per thread instead of one per job, and one search of the tables per seek instead of two, address about 4% of that profile. Their gain is within the noise:
454 to 509 µs per operation with them, and 465 to 531 without. Running tasks ahead to start eight reads per sleep was not built; by estimate it gives 27,000 rows/s after awaits.

## What the steps showed

- **A block is as long as its longest chain of reads.** Step 1 overlapped transactions, but each query of 100 rows still took 60 ms. Runahead finds
  the keys of independent gets in one run. A thread then starts eight reads per sleep, which also saves most thread switches.
- **A scan waited for each of six runs in turn.** Their seeks now start together, with `POSIX_FADV_WILLNEED`. The model queues each prefetch like a read, and lets it serve only one.
- **The mean wait divided by 32 is right only while 32 threads wait.** With 20 queries per block it gave 9 µs per read instead of 33. The low charge allowed 50 serial
  reads in the first pass, which kept it low. Hence the fixed bound of 8.
- **A neighbour waited five block times, not two.** After 40 ms the leader proposes without a certificate, so three blocks queued for execution, and the load was spread so
  that none reached its budget. With a read fuel, the leader keeps two.
- **Preemption looked like a disk.** On tmpfs, which does not support `RWF_NOWAIT`, a read above 50 µs counted as a wait, and overlapping such reads preempts them.
  A read now counts only if its thread has slept. This was found by reading, after a run on tmpfs had a p50 of 72 ms.
- **Running ahead needs a budget of its own.** A query that searches until it finds a value asks for thousands of keys when it finds none, and its exact run pays for few.
- **The first review found** that one scan could exceed the read limit of the first pass, and that the simulator never probed, because only pool threads counted waits.

## Options that were not kept

| Option | Reason |
|---|---|
| An own pool that erases the lifetime of its jobs | `unsafe`. Rayon's scope lends the jobs instead |
| Rayon's own sleep, or scoped threads per wave | By estimate, 60 to 100 µs per thread and wave for spinning or for a start. Not measured |
| `SCHED_BATCH` for the workers | 9,740 instead of 20,216 and 18,840 rows/s, in one run on contended cores |
| Running a task again after each miss | Quadratic. Not built |
| Coroutines and io_uring | Wasmtime keeps its activations per thread. Not built; it is the next lever for single reads |
| The wall time of all disk-bound work as the read fuel | At low load it is the whole latency, which would refuse the next burst. Not built |
| A static budget of reads | It would bound the start of a flood, but refuses long queries of warm groups. Not built |
| Refusing queries for a while after a long one | A replay skips public queries, so they cannot change the state |

## Limits

Single reads after an await or in a timer miss 32,000 rows/s on one core, which is saturated. The first blocks of a flood precede the reports. Gets whose keys depend
on earlier values, and the gets of one update, wait one at a time; an update that repeats this makes its service [slow](slow-services.md).
The read fuel is a mean, so the queries of a service whose rows are in memory pay it too. [Cold awaits](cold-awaits.md) removes it from the share of such a service.
