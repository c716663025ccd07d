# Retention, merging and memory at a large state

Runs of real processes are from `experiments/state-tree/measure_disk.py`, on a shared host at load averages of 80 to 100.

## Problem

With 700 MB of live data and one replica that synced slowly, the healthy replicas grew to 4,950 MB, and the sync restarted from
zero. A deleted service of 1 GB left 1,003 MB of tables. At 70 GB the filters alone would not have fitted the block cache.

## Finding garbage

| Option | Verdict |
|---|---|
| The size of the newer runs, as in version 1 | Blind to a tombstone or a short value that replaces a megabyte, and to expiry. |
| Count tombstones per table | Needs the sizes of the deleted values, and the tables of version 1 have no counts. |
| Let execution report freed bytes | Exact for service storage, but every other table needs its own accounting, and expiry has no write. |
| Look up a sample of the flushed keys | Misses a few deletions of large values among many small writes. |
| **Look up entries at evenly spaced offsets of the tables** | Chosen. The error depends only on the number of samples, and no table changes. |

The first version always merged down to the oldest run. A test of a slow sync showed that this rewrites cold data for garbage
that lies in the newer runs. The merge now ends at the run of the median garbage sample, which lowered the write amplification
of a hot tenth from 5.3 to 4.3.

## Space against writes

The table is for 20,000 rows of 200 bytes with 16 KiB flushes, overwritten twice. Space is the peak size of the tables over
their size after the load. Each cell is space / write amplification.

| Merge speed | Garbage threshold | Uniform | Cyclic | Hot tenth | Mean runs, uniform | A replica that missed 1% fetches under a tenth |
|---|---|---|---|---|---|---|
| 2 | 25% | 1.50 / 6.3 | 1.56 / 6.5 | 1.32 / 4.2 | 14.6 | Yes |
| 3 | 60% | 1.73 / 6.1 | 1.61 / 6.6 | 1.28 / 4.2 | 11.1 | Yes |
| 3 | 40% | 1.50 / 6.9 | 1.41 / 7.2 | 1.28 / 4.2 | 10.5 | Yes |
| **3** | **25%** | 1.37 / 7.2 | 1.41 / 7.2 | 1.27 / 4.3 | 10.7 | Yes |
| 3 | 12% | 1.37 / 7.2 | 1.40 / 7.2 | 1.24 / 6.6 | 13.2 | Yes |
| 5 | 25% | 1.27 / 7.7 | 1.31 / 8.1 | 1.29 / 4.3 | 8.9 | No |
| 5 | 12% | 1.22 / 9.0 | 1.23 / 9.1 | 1.17 / 8.1 | 9.9 | No |

Below 25% the threshold gains nothing at speed 3, because garbage then accumulates as fast as the merge removes it. With a rule
for garbage, the oldest run no longer needs a lower size threshold, and a load without overwrites writes 4.8 times its size.

## Idle groups

Merges must be functions of the blocks, so an idle group orders empty blocks, and block time takes the checkpoints. The rate of
13 MB/s is about the lowest that returns half a gigabyte within two minutes. It is fixed, so a slower disk delays blocks. A
leader that proposes a step when its own disk is ready would avoid that, but needs a flag in the block.

A deletion that arrives during a merge of the oldest run would wait for two passes. So a merge can start over with more inputs.
Its half-consumed tables get a higher first key in the manifest, because their lower entries may have lost their tombstones.

## Retention and sync

With state size S, write rate w and link rate r:

| Option | Extra disk of a peer | Finishes if |
|---|---|---|
| Pin one checkpoint and the log after it, as in version 1 | Up to 2 S per peer, and the log | The lease lasts |
| Release each file once it is fetched | Most of S, because a merge consumes files at over 3 w | r > w |
| Pin within a budget, and jump to the newest checkpoint | The budget | r > 7 w, the rate of the merges |
| **Pin within a budget, and run the merges on the syncing replica** | The budget | r > w |

The first three rows are arithmetic. The last option works because merge steps are deterministic and their outputs are named by
hash, so the replica needs no trust in its own inputs. Tables are fetched in key order, so that all runs are local below one
key. In the store's test, at r = 1.3 w, 2.1 w and 21 w, the sync fetched 2.2, 1.4 and 1.03 times the state.

With real processes, 700 MB of live data, w = 7 MB/s and r = 16 MB/s, the first version did not finish in 200 s. It stopped fetching
old tables whenever it lagged, and now does so only while its disk is busy. The next run finished within 120 s, but on a less
loaded host, so the effect of that change is not established.

A replica that cannot keep up with the flushes would spend its whole link on tables that soon disappear. It therefore
alternates with fetching the oldest runs.

A start now deletes the files of a checkpoint that was sealed but not durable. After a power loss on all replicas, only replay
can restore them, so a peer's claim that the log is trimmed no longer starts a sync while the next block is local.

## Memory

Filters and indexes of 200-byte rows take 1.3% of the tables, which is 22% of the memory at a ratio of 1 to 17. They have their
own budget, which is used only as far as needed. The limit of 512 open tables was a second cause of reads: each reopening read a
chunk list. Smaller filters on the oldest run would save memory, but change the table format.

With 4.4 GB of tables in a cgroup of 250 MB, 20,000 uniform reads caused 21,218 to 22,005 requests to the block device, and the
process had 93 MB of its own. Version 1 did not answer the first such query under that limit. Bytes read were a misleading measure
at first: a block spans two or three pages, and they include the reads of merges.
