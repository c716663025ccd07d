# The cost per operation in a replica

All figures are from a shared 32-core AMD EPYC virtual machine at load averages of 55 to 125, with the `quick` profile.

## Problem

At 10x of `beryl_peak.toml`, a replica spent 43% of its CPU time in the state tree, execution, copies and the allocator,
about 16% in guests, 12% in the kernel and 10% in signatures. Nearly all of the first part was dependent cache misses. One took
about 350 ns on this host. A scan searched every run, and every write first read the old value for its size.

## Measuring

- Consecutive runs of one binary differed by up to 15% in CPU time, and by a factor of 2 in blocks per second.
- A group clocks itself, so saved CPU time becomes more blocks and lower latency, and `us per operation` hardly moves.
- Saturating several single-replica clusters at once saturated their generators. Those runs were discarded.

What worked was to run the variants at the same time, each as a group of one replica on its own core, at 10x. Only rows of
one experiment are comparable.

| Experiment | Variant | Cores | Blocks/s | p50 ms | Peak MiB |
|---|---|---|---|---|---|
| 1 | Before | 0.85, 0.85, 0.87 | 502, 514, 490 | 4.6, 4.5, 4.7 | 89 |
| 1 | Row and query caches | 0.80, 0.80, 0.83 | 575, 600, 514 | 4.0, 3.8, 4.5 | 104 |
| 2 | Row and query caches | 0.84, 0.83, 0.81 | 557, 599, 605 | 4.2, 3.9, 3.8 | 120 |
| 2 | Plus the value arena | 0.83, 0.82, 0.81 | 604, 615, 674 | 4.0, 3.8, 3.4 | 117 |
| 2 | Plus prefetching and the codec | 0.81, 0.79, 0.79 | 647, 724, 700 | 3.6, 3.2, 3.3 | 115 |
| 2 | That, and mimalloc never purges (not kept) | 0.78, 0.81, 0.80 | 710, 657, 739 | 3.3, 3.5, 3.1 | 123 |
| 2 | That, and huge pages (not kept) | 0.79, 0.79, 0.77 | 676, 712, 745 | 3.4, 3.2, 3.1 | 147 |

The builds of experiment 2 also contain unrelated commits of the same minutes.

## Changes

**Query cache.** With 7 replicas on `reads.toml`, alternating the builds before and after all changes: 4.84, 5.05, 5.10
cores at a p50 of 60, 79, 66 ms before, and 3.76, 3.68, 3.54 cores at 23, 37, 35 ms after. In the `beryl` example, a
repeated feed read fell from 4.7 to 7.3 µs to 0.6 to 0.8 µs. Under Beryl's mix, feeds are written four times as often as
they are read, so there it mostly misses, and costs about 2% for its insertions.

**Row cache.** The share of the state tree fell from 24% to 7%, but execution and `memcmp` took more than half of that back: a
get still misses the CPU cache in the map, the rows and the data. The expected gain was 19%; both caches together gave
about 5% less CPU and 12% more blocks, for 15 MiB. They were not measured apart. In the example, whose memtable holds
nearly everything, the row cache gains nothing for writes, and `post` may be slower (95, 119, 132 µs before; 158, 129, 127 after).

**Value arena.** About 7% more blocks. The allocator's share fell only from 6.7% to 5.4%: replies and arguments miss in
its free lists too.

**Prefetching.** Writes reach the memtable in batches of 48, and the scheduler announces the next 16 services. With a
postcard flavor that pushes single bytes, and buffered hashing, this gave 3% less CPU and 9% more blocks; these parts were
not measured apart. `apply_write` fell from 5.3% to 1.0%, but the prefetches themselves now take 5%. The example shows no gain.

**Compilation in idle time.** At 16x, most rounds of the event loop above 50 ms coincided with a Cranelift job, which all
replicas start at the same block. The first fix, a nice value of 19, did not help: a profile showed the job with 57% of
the core and the event loop down from 55% to 38%, probably because a waking thread waits for the end of the job's time
slice. Under `SCHED_IDLE` the event loop kept 45 to 65% in one profile. The job gets a temporary thread, because a
permanent one of that priority could delay the closing of a killed replica's sockets on a busy host. A module is now hot
after a quarter of the fuel, and flushes have the nice value of merges. The effect of these three on the p99 is not
established: disk stalls of the host dominated it, with 135 to 522 ms at 10x to 16x. A core without idle time stays on
Winch much longer.

## Rejected

- Huge pages, by `madvise` on mimalloc's arena: at most 3% more blocks, for 30 MiB per replica.
- No purging in mimalloc: within the noise, for 8 MiB, and an idle replica would never shrink.

## A bug on the way

Queries reordered the list of resident modules, which is state, while a replay skipped public queries. A restarted
replica then computed another header. `prepare_reads` now makes that change in both modes.

## Other cases

| Case | Result |
|---|---|
| `large_state.toml` at 2.5x, one replica, files in the page cache, one run | 38,900 operations/s with a cache of a tenth of the state, and all 50,000 offered with a cache of 2 GB. Before: 43,800 and 47,900, with an older pacer. |
| `large_arguments.toml`, 7 replicas, one run | 22 MB/s at a p99 of 91 ms. The profile is copies (11%), hashes (15%) and the kernel. |
| `large_fanout.toml`, 7 replicas, one run with two posts | 304 and 326 ms per post. Reads beside them had a p99 of 218 ms. Deploying 10,121 services took 0.7 s. |
| A scan of 10,000 of 200,000 small entries, in the example | 1.1 ms |

## Final profile

7 replicas at 10x, shares of the busy time: `ssc-execution` 15%, guests 15%, signatures 13%, kernel 12%, copies and
comparisons 9%, state tree 8%, allocator 7%, hashes 4%, runtime 4%, the rest 13%. So signatures, guests and the kernel are
40%, not yet most of it.

## Not tried

- An ordered index of the memtable that is built only for scanned key kinds (2% of the profile, 5% in a fan-out).
- Writes and gets that borrow their bytes instead of allocating (about 2%).
- One record per block for the sizes of all changed services, instead of one each.
- Filters on key prefixes, so that an uncached scan skips runs.
- Parallel reads of cold keys. The keys are known only once a guest runs, so this needs a speculative run.
