# The state tree, the log and state sync

All timings are from `experiments/state-tree`, on a shared host at load averages of 35 to 140. Versions were compared in
simultaneous runs, by CPU time. Runs of one binary differed by up to 2x, so only the ratios are reliable.

## Problem

A group needs a commitment to up to 70 GB of state, at about 1 µs per operation, and a replica that missed a rewrite of
1% of it should fetch under a tenth.

## A library engine or an own tree

fjall's files depend on thread timing, so it would need a separate commitment and a sync by key ranges. Even without
those it took 1.3 to 16 times the CPU of the tree, whose figures include hashing every write and every file
(`crates/ssc-store/src/storage.md` has the table). fjall's figures include a journal that the tree does not need. With its default
partitioning of filters and indexes and a cache of a tenth of the state, a get took 70 µs, so the comparison partitions
them on all levels.

The tree misses the 1 µs budget: 1.7 to 2.8 µs per put, 2.1 to 6.8 µs per get, 8 to 19 µs per short scan. A repetition
after the memtable was partitioned (`execution-speed.md`) gave 1.4 to 2.5, 1.4 to 5.2 and 7 to 22 µs, and fjall took 1.6
to 24 times as long; `crates/ssc-store/src/storage.md` now has that table.

## When jobs are installed

The first idea was an agreed installation point for every flush and compaction, with rollback undoing installations.
But a checkpoint depends only on committed blocks, and switching files changes no read. So reads switch as soon as the
jobs finish, and the only agreed point is the header that names the root. Rollback never touches a file.

## The merge plan

Leveled compaction was rejected by arithmetic: at a fanout of 10, 1% of uniform writes rewrites a tenth of the last
level and all upper ones. Tiering rewrites less, but a whole merge changes most of the state at once. So merges advance
by one step per checkpoint.

The table is for 20,000 keys with 16 KiB flushes (about 400 flushes of state), over 400 rounds that each overwrite 1%.
Speed is merge input per flushed byte. Threshold is the size of the newer runs at which a run is merged.

| Speed | Threshold | Runs per lookup, mean (max) | Write amplification | Share of the state written in the worst round |
|---|---|---|---|---|
| Unlimited | 250% | 7.3 (12) | 5.3 | 116% |
| 2 (first choice) | 250% | 14.7 (24) | 5.2 | 7.3% |
| 2 | 150% | 13.5 (19) | 5.8 | 8.7% |
| 3 | 250% | 12.5 (19) | 5.3 | 7.5% |
| **3** | **150%** | 10.9 (17) | 5.8 | 7.9% |
| 4 | 150% | 9.6 (14) | 5.8 | 9.8% |
| 4 | 80% | 8.4 (13) | 6.7 | 10.5% |
| 8 | 150% | 7.8 (12) | 5.8 | 16.6% |

The first choice overlooked that the inputs of a slow merge stay on the read path. The chosen row keeps a margin below a
tenth; at 4.7 GB the worst of 11 syncs fetched 7.6%. The bound costs 3 to 4 more runs per lookup than unlimited merges.
The worst round grows with the number of concurrent merges, so at a small state, where one flush is more than 1%, the
target does not hold.

## Reads and writes

The first profile was dominated by what look like CPU cache misses: block searches (14%), `memcmp` (10%), cache lookups
(8%), filter probes (5%) and the allocator (12%). Four changes were made and measured together, not one by one:

- Filters and indexes of the newest tables are pinned and found by index, not through the cache.
- A block starts with an array of 4-byte key heads, and its reference count is in the same allocation.
- Keys are compared in inline words.
- The memtable keeps keys inline and entries in a slab, so a write allocates no key and a flush hashes none.

| µs of CPU, 256 MiB cache, one run | Before | After |
|---|---|---|
| Put, uniform / Zipf | 4.4 / 2.7 | 3.3 / 1.4 |
| Get, uniform / Zipf | 6.7 / 2.3 | 5.5 / 2.1 |
| Latest 10, uniform / Zipf | 29 / 15 | 17 / 9.6 |
| Request miss and put | 3.1 | 1.8 |

Gets gained least. Block searches are still 15% of the profile, and a cache that holds everything is only a fifth faster
than one that holds a tenth. Not tried: huge pages for the cache, a cache of hot rows or scan results, probing all
filters before the first search, and prefetching a block's keys.

## The log

- Zero-filled segments: p50 100 µs per synced 4 KB append, against 306 µs for a growing file.
- Chaining checksums was considered against the return of a record that recovery had cut off. It fails when the record
  before it is appended again with the same bytes, which a replica does. Recovery erases the tail instead. Without the
  erasure the randomized test fails.
- Recovery scans past the end for evidence of damage, through payloads that clients control. A forged header there could
  make all replicas report damage after one power loss, hence the secret salt.
- Cutting a damaged log destroys the evidence, so a crash right after it would hide the loss of votes. A marker file
  keeps the report until the next synced append.

## State sync

The test of a slow sync against a writing group passed at first, and failed after the merge plan changed.

1. The first guess was that fetching the manifest of every new checkpoint used up the bandwidth. Bounding that share let
   the sync finish, but it fetched more than twice the state.
2. The cause was the lease. The sync leased a new target only after fetching its manifest. By then the peers had
   released it, and moving the lease gave up the old target too. A request now leases the target and the candidate.

Local files are hashed in full before reuse, which took under 2 s for 5 GB in the page cache. Trusting their names would
be faster, but a disk with many damaged files would then need one repair and one replay per file.
