# Cold state: why two models disagree, and scans of many runs

## Real disks

Four one-core hosts with 4.8 GB of state and 0.5 GB of page cache ran `workloads/cold_disk.toml` on a release build of `bd435259`, which has none of the changes below.
At 5x, three valid runs met the objective, with a p50 / p99 of 61 / 156, 69 / 202 and 71 / 171 ms for `transfer`. At 10x, 8% were refused. The earlier 299 to 315 ms preceded the
[overlapped reads of a seal](cold-awaits.md#causes).

At 5x a host was 27% idle and made 2,600 disk reads/s. The workers took 44% of the core. Searches of indexes, tables and caches were about 12%, the notification of the virtual disk 4%, and thread switches about 2%.
So the hand-offs between 32 threads, which were the first suspect, are not the limit.

## Why the models disagree

`--read-latency-us` gives each replica its own disk of 64,000 reads/s. A stress script that evicts the files four times per second and delays `pread` instead makes real reads, and
its eight replicas share one disk. It is also more sensitive to other work on the machine, because its threads are not pinned and each wait needs a wake-up.

| That script at 4x, one run each in this order | Reads/s of the disk | Their mean time in ms | p99 in ms |
|---|---|---|---|
| No eviction | 0 | | 42 |
| Eviction, and no added delay | 16,000 to 38,000 | 0.3 to 0.9 | 290 |
| Eviction, and at least 500 µs | 27,000 to 56,000 | 1.0 to 1.4 | 551 |

So the real disk alone misses the objective, at up to three times the modelled latency. With a load average of 30 instead of 50 on the 32 cores, the unchanged build had 129 ms.

## Skipping runs

A scan of ten rows sought in 8 to 11 runs, although only one or two had a key in its range. In the last row above, the prefetches of those seeks were half of the disk reads.
A cache now keeps, for the common prefix of the bounds, the gap that each table has from the start of a recent scan on. It takes a sixteenth of the state cache.

| Per second and replica, late in one run each | Before | After |
|---|---|---|
| Runs per seek | 8 to 10 | 1.5 to 2 |
| Prefetches | 3,300 to 4,500 | 700 to 1,300 |
| Blocks read from files | 6,400 to 8,100 | 3,700 to 4,200 |
| Waits | 3,500 to 4,200 | 2,900 |

On a quiet machine, the script ran twice on each of three clusters per build, alternately. The later build has all changes of this round, so the cache's own share is unknown. Nothing was refused.

| | p99 in ms | Thousand disk reads per cluster |
|---|---|---|
| `bd435259` | 177, 341; 165, 191; 253, 215 | 754, 746, 740 |
| `90857d7f` | 183, 200; 188, 215; 182, 197 | 680, 670, 677 |

**On a busy machine, it still misses the objective.** Three alternating pairs of the script, at load averages of 26 to 54, had p99s of 129, 760 and 316 ms for `bd435259`, and 110, 417 and 347 ms for a later build with this cache.
Each ran directly after the preload, when few runs overlap, and the disk served 30,000 reads/s for both. The later build read more bytes in two pairs, 550 instead of 380 MB; the cause was not found.
One earlier run of the new build refused 14% of its requests, while the disk was fast and the machine busy.

`repeated_scan_reads_no_block_of_the_runs_without_its_keys` counts the reads, and `moving_ranges_match_the_oracle_during_flushes_and_merges` compares the results with a map. Only forward scans find gaps, and a scan without a near end gains nothing.

## Options that were not kept

| Option | Result |
|---|---|
| `POSIX_FADV_RANDOM` on the tables | With an eviction every 5 s, 3.6 instead of 6.4 KB per operation, but more waits: 2,000 instead of 400 to 2,200 per second. The kernel's readahead serves the rings of the timelines. No change with an eviction every 0.25 s |
| Aborting a transaction at a miss, and running it again instead of blocking a thread | Not built: the second run costs about what the switches do, and the read fuel would lose its measurement |
| Letting hits pay for further pages of the row cache | Not built: about 5% of the CPU time by estimate |

## What still stands in the way

Most remaining waits are writes, which read the old value for its size. A block has about seven phases that each wait for their slowest chain of reads.
