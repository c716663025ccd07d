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

The later figure of 1.43 counts every block read from a file, with `--memory-bytes` and without a cgroup, so it includes hits of the page cache.
The excess over 1 was not broken down. It is not from merges, as first guessed; the loads of the row cache are the likely cause.

## What a sync must write

A member writes M = 5.5 to 6 w under uniform overwrites: 111 to 116 MB/s at w = 20 MB/s, and 16 to 17 MB/s at 3. A sync writes each file of
the group about once, so a disk of rate D > M finishes within S / (D - M). A slower disk could finish only if peers pinned a whole state, and
the replica would then fall behind again. So the rule is stated in terms of M.

| w | Disk | Result, with 700 MB |
|---|---|---|
| 1.2 MB/s | 10 MB/s | Complete after 115 s in both runs. The longer one served about 40 s later. |
| 3 MB/s | 25 MB/s | Complete within 53 s, and serving about 30 s later |
| 3 MB/s, 20 MB/s | 10 MB/s | Does not finish, and the status says so |

In the store's test, disks of 70% to 90% of M also finished, but the peers had then trimmed the log after their target. From 105% on they had not.

The status first required 20 s without a new minimum of the missing bytes. That size varies so much that the report took 110 s. It now requires
a skipped checkpoint and a rate below M, and took about 30 s.

Other plans gain little. Each cell is write amplification / mean runs / peak tables over live data, for 15,000 rows and 16 KiB flushes.

| Plan | Load | Uniform overwrites |
|---|---|---|
| Merge 3 runs | 4.7 / 7.8 / 1.04 | 6.9 / 11.0 / 1.41 |
| **Merge 4 runs** | 4.3 / 9.8 / 1.03 | 6.0 / 12.5 / 1.41 |
| 4 runs; concurrent merges share their speed | 4.2 / 10.9 / 1.07 | 5.4 / 17.6 / 1.59 |
| 5 runs, shared speed | 3.6 / 11.6 / 1.06 | 5.0 / 16.8 / 1.64 |

With 3,000 rows, which corresponds to 700 MB, 4 runs lowered the load from 3.3 to 2.65 and left overwrites at 5.5. Separate files for large values
would about halve M for rows of several kilobytes, by arithmetic. They were not built, because they do nothing for Beryl's rows.

## The rate of a sync

One job copied, merged and synced in sequence, so the disk idled meanwhile. A second job now does the syncs. The state has 0.84 to 0.9 GB.

| Disk | One job | Two jobs | Share of the disk's rate, without the files that changed meanwhile |
|---|---|---|---|
| Modelled, 100 MB/s, at w = 3 MB/s | 14.0 and 13.6 s | 9.0 and 10.8 s | 78% in the slower run |
| Modelled, 300 MB/s, the same | 5.8 and 6.9 s | 3.9 and 5.3 s | 53% in the slower run, on crowded cores |
| Real, 1.2 to 1.5 GB/s by `dd`, under Beryl's load | 710, 849 and 762 MB/s | 614 and 766 MB/s | About half |

In the last row the event loop, which decrypts and hashes, is the busiest thread. Before the next job's chunks were fetched during the current one, it had
668 and 673 MB/s.

A replica of 0.7 GB that was away for 36 s received 22 MB and needed no sync. At 7 GB on the fleet it had fetched 12%, because its part of the log
exceeded 32 MiB. That part is about 2.4% of the state at any size, so the log now grows to 1/32 of the tables while a member is away. This was not
measured at 7 GB. Its price is that a restart during that time reads more log.

## Review of the sync

A model that had not written it read the sync against S1 to S5, R1 to R4 and P7, and found no violation. It fixed these:

- A replica within 64 blocks of the group did not renew its lease of the log, although 64 large blocks exceed the log that is otherwise kept.
- Locally merged tables did not count towards the size at which a sync gives up its old checkpoint.
- The replaced test of a slow link had lost two assertions: the bound on the fetched bytes, and that the target moves. Both are back. The bound was
  2 times the state, and is 2.5 on the slowest link and 1.5 and 1.1 on the others. The lease test holds a lease for 200 overwrites instead of 1,000,
  which follows from the budget. The lease of the log had no test.
