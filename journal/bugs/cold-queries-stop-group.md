# cold-queries: public queries of uncached rows stop a group

**Status.** Fixed by [overlapping and budgeting the reads](../cold-state.md) and by a floor of the read fuel, except for gets that depend on each other.

**Found by** a model, in a single run of version 3 on a busy machine.

**Symptom.** While clients send public queries that each read 100 uncached rows, another service of the group waits 4 to 15 s, and the group reports no quorum.

**Cause,** by reading. The prefetcher overlapped four misses per task, the other reads were serial, and a miss cost no budget.

## The start of a flood

The read fuel followed the blocks that had waited, so the first ones had room for tens of thousands of reads.

**Fix.** With 16 MiB of tables, each member samples 32 entries per second, and reports at least their wait. That floor leaves a block room for four times its recent
reads, unless those have waited. So a cached workload grows out of it in about three reports. Queries have a floor of their own.

`experiments/cold-reads` with 667 services and 150 MB, after 4 s without a load. The builds alternated, at a load average of about 95 on 32 cores. The second has only the common floor.

| Flood | Neighbour's slowest update before, ms | After | Its slowest query after, ms |
|---|---|---|---|
| `query:100:2048`, 500 µs | 1,853, 2,259, 1,282 | 397, 378, 467 | 883, 587, 993 |
| `query:100:1024`, 2 ms | 3,253, 1,790, 896 | 497, 363, 425 | 901, 955, 501 |

A neighbour's queries compete with the flood for the first pass, and retry. One of four later runs had 1,280 ms for them. The sustained rate was 26,600 rows/s with the floor, and 28,000 without it.

**Wrong guesses.** With one floor, the writes of a bulk load made room for the flood after it. And a floor that yielded to all reads also yielded to those of the flood.
Directly after a bulk load, the neighbour still waits 0.6 to 3.3 s. Its blocks then take about 50 ms, but hold few requests for 2 to 3 s, probably because the throttle of the writes still shrinks the batches.

**Tests.** `first_block_of_a_flood_has_the_budget_of_the_sampled_disk`, and two tests of the floor in `disk_meter.rs`.

**Cost.** A group whose state exceeds its memory has a read fuel at most loads, so its queries with over 8 reads run twice, and its leader keeps two blocks in flight.
A burst of cached queries there can be refused for a few blocks. A group whose state is in memory reads 96 cached blocks per second.

## Dependent reads: open

One closed loop at 500 µs, of which a part hits the cache:

| Reads per query | Neighbour's p50 / p99, ms |
|---|---|
| 100, from 256 clients | 287 / 473 |
| 1,000, from 4 | 1,036 / 1,513 |
| 5,000, from 1 | 1,466 / 2,570 |

A chain takes its length times the latency, and the header of its block needs its reply. So only a refusal or a later block helps, and an update has neither. None of these was built:

| Option | What stands in the way |
|---|---|
| A limit of reads per query from the read fuel | It cannot tell a chain from independent or cached gets. At 500 µs it would refuse 1,000 independent ones for good, beside which a neighbour waits 0.3 s |
| The same from a report per service | The first blocks precede it, and a chain that never fits is refused for good |
| Continuing the query in later blocks, from the state | A replay could no longer skip public queries |
| Ordering it again with a higher limit, so that each attempt finds its prefix in the cache | It would work. Batches would need the limit, and a cached query of n reads would take n / 512 blocks |

`block_waits_for_less_than_a_second_of_dependent_reads` is the expected failure.
