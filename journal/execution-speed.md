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

## Profile after the first pass

7 replicas at 10x, shares of the busy time: `ssc-execution` 15%, guests 15%, signatures 13%, kernel 12%, copies and
comparisons 9%, state tree 8%, allocator 7%, hashes 4%, runtime 4%, the rest 13%. So signatures, guests and the kernel are
40%, not yet most of it.

## Second pass

The host had no hardware counters, and the same run of the `beryl` example took 13 or 28 µs per operation. Builds that
share *one* core at the same time get the same noise, and their CPU times order consistently to about 1%. Sharing also
cools the caches, as the rest of a replica does.

| Change, by itself | Before and after, on three cores | Gain |
|---|---|---|
| A LIFO cache of small blocks in front of mimalloc | 22.6, 22.3, 24.4 → 22.5, 21.7, 24.0 µs per operation | 2% |
| Memtable: sequential records, a partition per key kind, an ordered index only for scanned kinds | 22.5, 21.7, 24.0 → 22.3, 21.3, 23.5 | 2% |
| Together: prefetching the row that a service will write, caching a query at its second run, lanes inside their queue | 19.2, 19.8, 19.0 → 18.3, 19.2, 17.9 | 4% |
| A lone queued task stays in its queue record | 96, 158, 97 → 91, 152, 93 ms per post to 10,000 feeds | 4% of a fan-out |

Each gain was far below its share of the profile. The allocator fell from 6.6% to 1.8% of a replica, but the miss on a cold block
mostly moved to its first use. Stores to cold memory are charged to whatever drains the store buffer next, such as an
atomic in `Bytes` or a failed store forwarding in `join_key`, so those entries of a profile mislead.

A saturated group of one replica, before and after, at the same time on two cores. The later build also has delegation,
events, logs and snapshots, which cost about 4% in the example.

| Operations/s | Before | After |
|---|---|---|
| `beryl_peak.toml` | 44,800, 44,200, 40,700 | 49,900, 47,400, 38,600 |
| `peer_mix.toml` | 45,300, 41,500, 41,300, 42,700 | 40,200, 41,500, 40,400, 44,000 |

So Beryl gained about 5% and `peer_mix.toml` nothing, both within the noise. Signatures, guests and the kernel are still 40%
([profile](measurements-version-1.md#unit-costs)). No function of ours has more than 1.6%, and `memmove`'s 6 to 8% have over 25 callers.

**Cold keys.** With misses served by the page cache, a tenth of the cache already gave 0.7 to 0.9 of the cached rate. With the
state files evicted it gave 0.25, because reads waited for the disk one at a time. Probing a block's transactions first
raised 10,900, 10,600 and 10,700 operations/s to 16,500, 15,200 and 20,500. The core is then saturated: a read costs about
20 µs of CPU time on this virtual disk. A slower disk should gain more, which was not measured. `RWF_NOWAIT` tells cold
reads from warm ones without a clock; on this kernel it also starts the read.

**Stalls.** The guess was that flushes, merges and Cranelift stall the event loop. With the CPU time of each slow round
in the log, a pinned replica had three rounds of 21 to 29 ms from those in 21 s. Rounds of 100 to 200 ms appeared only while
the host slowed the core below the offered load. The real stall was Winch inside the block of a deployment. Now an upload
starts a job, and the replica that receives the deployment holds it until its own job has finished. Declining it would have
been simpler, but clients count declines as overload. Five deployments on 7 replicas at 5x, three runs:

| | Rounds of 20 ms or more | Longest, ms | Worst p99 of a second, ms | A deployment, ms |
|---|---|---|---|---|
| Before | 35, 38, 37 | 85, 122, 105 | 116, 188, 154 | 93 to 178 |
| After | 7, 11, 5 | 25, 53, 67 | 104, 87, 108 | 105 to 225 |

The p99 fell much less than the stalls, probably because all replicas still compile at once, beside their event loops.

**Idle memory.** With Beryl's modules a replica had 38 to 39 MiB, of which 6 were garbage of the compiler that mimalloc
purges only during later allocations. Collecting it after a burst gives 33 MiB, or 33 to 36 MiB since a second thread compiles.

**Rejected.** A purge delay of 1 s in mimalloc saved 4% of the CPU time with large arguments in two pairs of runs, for
7 to 10 MiB. `SIGNED_ENTRY_COST_US` stays 24: it stands for the whole update, which measures 18 to 23 µs.

## Not tried

- One record per block for the sizes of all changed services. It was 2% of the profile before the memtable changed.
- Filters on key prefixes, so that an uncached scan skips runs.
- Cheaper CBOR in the SDK, and cheaper barriers and fuel. All guest code together is 13%.
- Decoding a block's batch list once, which does not appear in the profile.
- Profile-guided optimization, which suits a flat profile but needs a profile per compiler version.
