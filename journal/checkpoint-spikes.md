# Latency spikes at checkpoints, and the cost of a get and a put

All runs are on a shared 32-core AMD EPYC virtual machine.

## Problem

On `peer_mix.toml` with 7 replicas on 7 cores, the p99 rose to 250 or 330 ms every 4 s. The seconds of those spikes were the
seconds in which the log showed a flush (about 40 ms of CPU time) or a merge step (90 ms). That is only 2% of a core on average.
But all replicas start the job at the same block, and each round of a block waits for five event loops that now share their core.

## Options

Each cell is the p99 of the worst second / of the median second, in ms, in one run of 21 s. The builds of the columns differ.

| Variant | 12,000 updates/s | 17,000 | 20,000, two runs |
|---|---|---|---|
| Nice value 5, as before | 114 / 39 | 255 / 71 | 215 / 89, 233 / 91 |
| `SCHED_IDLE` | 70 / 43 | 87 / 61 | |
| Sleep 2 ms after every 0.2 ms | 129 / 43 | | |
| **Sleep only while ahead of the blocks** | | 85 / 67 | 88 / 69, 365 / 80 |

`SCHED_IDLE` is as good on these cores and needs no code. It was rejected because such a thread gets almost no time on a crowded
host, and an unprivileged process cannot raise its priority again when a block waits for it. Unconditional sleeping limits a job to
about 20 MB/s. Sleeping costs about 25% more CPU time per job, which is 0.5% of a core.

The guess that freeing the memtable mattered was wrong: no such job took more than a few milliseconds. The 365 ms are in a second
without a checkpoint job, about when all replicas compile a hot module with Cranelift. That happens once per module.

Three later alternating pairs at 20,000 updates/s gave 134 / 65, 375 / 119 and 173 / 64 without pacing, and 110 / 59, 301 / 105 and
156 / 63 with it. So the worst second is still not reliably within twice the median one. In the first two pairs it was the end of a
compilation. An attempt to stagger the compilations by member gained nothing, but its log shows no compilation, so it proves little.

## Gets and puts

The functions of the state tree take 5.6% of an event loop on this workload, and BLAKE3 0.8% for all its users. The write digest and
the undo log take about 0.2% each, so they were left alone. Each change below ran at the same time on the same core as the unchanged
build, on three cores, in `compare tree --key-count 1000000 --operation-count 400000 --cache-mib 1024`. Cells are µs of CPU time.

| Change, by itself | Get, uniform | Put, uniform | Kept |
|---|---|---|---|
| None | 7.02, 6.13, 5.72 | 3.49, 3.16, 3.59 | |
| Prefetch the filter buckets of all runs before the first probe | 6.46, 5.38, 5.62 | 3.46, 3.14, 3.59 | Yes |
| Prefetch the slots of a block before its binary search | 6.30, 5.26, 5.15 | 3.50, 3.21, 3.57 | Yes |
| Fewer lookups of a write's partition | 7.02, 6.11, 5.83 | 3.49, 3.15, 3.58 | No |
| Prefetch the end of the arena | 6.99, 6.19, 5.62 | 3.40, 3.10, 3.56 | No: 1 to 3% |

None changed the cost of a miss on a fresh request ID. Those keys start with their expiry, so most runs are excluded by their key range.

## Many groups on one host

The guess was that all groups flush at once. Giving each group a phase changed nothing on 6 groups and 10 cores: the worst second had 385 ms before
and 397 ms after, at medians of 188 and 180. The log showed that all 42 replicas compiled with Cranelift in those seconds, for up to 2.7 s each, although
at idle priority. Each replica now waits for its own delay, whose range grows with the replicas per core. The phase stays, because it also
separates the writes of groups that share a disk; that effect was not measured.

Each cell is the worst / the median second in ms. The later build has all changes of this page, and others to execution.

| Case | Before | After |
|---|---|---|
| `beryl_peak.toml`, 6 groups on 10 cores | 326 / 191, 565 / 341 | 264 / 201, 426 / 325 |
| `peer_mix.toml`, 25,000 updates/s, alternating | 210 / 104, 281 / 102 | 155 / 80, 124 / 66 |
| The same, not alternating | 242 / 113 | 63 / 51 |
| One group of 4 at 1x, right after a preload of 0.7 GB, with a cache of 41 MB | 43 / 14 | 45 / 14 |

## The write path and the index in memory

A write was mostly cache misses in the hash table, and the scan and copy of chunks with obsolete records. The table now probes linearly and is
prefetched, a commit drops its undos in one step, and a chunk without current records is freed unread. These were not measured one by one.

With 0.7 GB, reads dominated: a lookup took about ten dependent misses in the root block, an index block and their slots. A pinned table now has
a flat filter and a search tree of key windows. In two simultaneous pairs of `compare tree` with a cache of 45 MiB, that and prefetching in scans
lowered a uniform get from 8.2 and 8.2 to 6.7 and 6.3 µs, and a uniform scan from 25 and 18 to 19 and 17 µs. Zipf gets did not change.

| Share of a replica's CPU time, one profile each | Tree, on the event loop | Flushes and merges |
|---|---|---|
| `peer_mix.toml`, before and after; execution also writes fewer request records | 6.4%, 3.8% | 3.0%, 0.9% |
| Beryl at 8x with 0.7 GB, before and after the index | 30%, 25% | 6.5%, 4.4% |

What remains at 0.7 GB is misses of the cache and the TLB: the index 4.1%, the block cache 5.9%, and the ordered index of the memtable 3.2%.

Not kept: a hook with which execution writes short-lived records only at a checkpoint. Omitting those writes saved at most 4% of execution.
Not built: huge pages for a large state. One pair of `compare tree` with them had 21% cheaper uniform gets and 24% cheaper scans.
