# Failover, latency at low load, and the controllers

Unless stated otherwise, figures are from three alternating runs of 3 to 8 s on an otherwise idle 32-core virtual machine.

## A leader that is paused or cut off

Only the view timeout found such a leader, after 1.0 to 1.3 s. A shorter view timeout would also expire while the leader
waits for disks or signers, so followers now ping it. Commits resumed after 252 ms for a pause and 225 ms for a partition,
in one run at Beryl's peak on a busy host. With two groups that was 256 and 243 ms. At 15,000 updates/s, where longer gaps
lengthen the intervals, it was 276 and 330 ms. The separate deadline for the first message of a new leader became redundant.

| Healthy case | View changes |
|---|---|
| 140 replicas on 32 cores, 12 runs | 0 |
| `peer_mix` at 35,000 updates/s, just past saturation, 6 runs | 0 |
| `peer_mix` at 100,000 updates/s, four times the goodput, 4 runs | 1, whose cause was not determined |
| A modelled disk of 100 MB/s under overload, 1 run on a busy host | 0 |
| Round trips of 20 to 80 ms, simulated only | 0 |

## The path of a request

A trace of the system calls of `8abe893` at 2,000 updates/s, on a busy host, showed a cycle of 3.5 ms. The two `fdatasync` calls
took 1.1 ms. The same six requests were verified three times in series, in 0.2 to 0.3 ms each. Execution and the share took
0.5 ms, and votes and aggregation 0.4 ms. A request waits for about 1.5 cycles.

| Build | Median, ms |
|---|---|
| `8abe893` | 7.7, 9.2, 8.7 |
| None of the changes below | 9.6, 9.6, 8.1 |
| **All of them** | 7.4, 6.6, 5.9 |
| Without: the share is computed after the prepare certificate has left | 7.8, 7.5, 6.6 |
| Without: followers verify a batch on arrival | 8.2, 8.1, 6.5 |
| Without: the batch leaves with the share | 8.3, 6.7, 6.0; the p99 is 16 to 28% higher |
| Without: replies leave before the next batch is built. No clear gain, so it was removed | 7.8, 6.7, 5.7 |
| Also tried: batched verification only from 10 signatures | 7.4, 6.9, 6.3 |
| Also tried: all log writes on their thread, overlapping the share | 8.2, 7.8, 6.5 |

That is about 0.77 times the median of `8abe893`; the target was 0.5. The replicas use 3.8 cores instead of 3.2, so the second
and third change apply only while a commit takes less than 6 ms and no core is shared.

`O_DSYNC` and `O_DIRECT` gained little: with seven writers on one disk, a durable write took 0.84 ms with `fdatasync`, 0.79 ms with
`O_DSYNC`, 0.81 ms with `O_DIRECT` and 0.82 ms with both.

## Pacing on a crowded host

`beryl_peak` on 20 groups; p50 / p99 of `transfer` in ms.

| Build | |
|---|---|
| `8abe893` | 339 / 539, 305 / 470, 301 / 489 |
| `c559fb7` with the changes above | 336 / 704, 418 / 941, 309 / 897 |
| Without the pause in the grace period, with one pause instead of four in the longest wait, and without the cap on samples | 349 / 941, 459 / 1,009, 333 / 899 |
| Without the pause | 547 / 987, 586 / 1,172, 394 / 755 |
| The batch always leaves with the share | 382 / 821, 374 / 824, 325 / 633 |

Both removals raised the median in every run, so the pacer keeps its terms. The p99 is worse than that of `8abe893`. Many changes lie
between the two builds, and the cause was not isolated.

## Admission

Each term was removed by itself from the model in `admission/tests.rs`, over overloads, a stall and distant sites.

| Term | Without it | |
|---|---|---|
| The queue delay must fall by an eighth of the elapsed time | No change | Removed |
| An overload needs at least 200 ms | The first delay falls from 413 to 345 ms | Removed |
| A correction keeps at least a quarter of the window | Delays within 3% | Removed |
| A small window regrows in quarter steps | No change | Removed |
| After a stall, the delay has as long to fall | Requests are declined | Kept |
| The base delay | Goodput at 150 ms falls from 99 to 74% | Kept |
| The idle time | Goodput after a rise to 150 ms falls from 84 to 13% | Kept |
| The additive step | The least share of a member falls from 80 to 33% | Kept |
| An unused window shrinks | The first delay rises from 617 to 1,630 ms | Kept |
| Growth by half of the ratio; by at most 2 | The first delay rises by up to 15%; 7% | Kept |

The limits of the batch and the queue now grow with the measured throughput. Smaller cost estimates would instead have enlarged
the first window on slow hosts. The delay before an offer no longer depends on the pacer's prepare latency, which the leader controls.
