# Version 4 on separate machines

One machine of 32 cores cannot carry 60 groups of 7 even at 1x, and its packets cost microseconds and arrive at once. Each section names a question that it
has therefore left open. Fewer groups would hide the cost of 59 streams, so these runs use 105 hosts of 4 cores and 16 generators of 8.

## Which savings of packets and message delays shorten a transfer?

The candidates are lingering fan-out slices, streams at the leader, fewer wake-ups, earlier proposals and one `fdatasync` per block. One machine counts their
packets, but cannot show whether the leader's extra work outweighs a saved delay.

A build of `39a91354` with switches changed its setting every 2 s on one running cluster, under `beryl_peak.toml`. It had no balancer, and its committed Beryl modules
had no tail call yet. The least round trip was 2 ms. Steal time had a median of 3 to 5%, and reached 41% on single hosts. Hosts were about 40% idle.
The table has p50 / p99 in ms as one generator saw them. The histories were not merged; that generator's own check found no violation.

| Setting | `chat` at 5x | `transfer` at 5x | Its median in each period | `transfer` at 1x | At 10x |
|---|---|---|---|---|---|
| None | 165 / 358 | 329 / 570 | 364, 289, 335 | 170 / 392 | 893 / 1,609 |
| Lingering fan-out slices | 154 / 357 | 292 / 507 | 310, 262, 298 | 165 / 386 | 912 / 1,363 |
| No wake-up for requests and slices | 160 / 356 | 337 / 568 | 380, 323, 295 | 202 / 404 | 679 / 1,886 |
| Proposals before verification | 148 / 332 | 288 / 534 | 378, 297, 284, 223 | 205 / 536 | 938 / 1,484 |
| No `fdatasync` for the lock, as an unsafe bound | 160 / 370 | 332 / 588 | 340, 335, 322 | 204 / 394 | 732 / 1,195 |
| No pause between blocks | 161 / 343 | 334 / 545 | 364, 306, 340 | 203 / 435 | 621 / 1,028 |
| Lingering, early certificates, and the leader serves slices | 167 / 386 | 379 / 653 | 404, 402, 337 | 176 / 339 | 579 / 1,165 |
| The same, and the leader also pulls them | 138 / 343 | 297 / 523 | 284, 339, 273 | 143 / 309 | 466 / 941 |
| Lingering, and batches with the share | 154 / 368 | 328 / 568 | 357, 289, 332 | 142 / 377 | 657 / 1,321 |
| All but the `fdatasync` and the pause | 133 / 331 | 283 / 515 | 291, 274, 289 | 138 / 221 | 541 / 1,821 |

The figures at 1x and 10x are from one or two periods each, and the backlog at 10x carries over between them, so only 5x supports a choice. There, one `fdatasync` per block,
fewer wake-ups and the pause change nothing. Lingering gains about a tenth, and costs `post` 30 ms. A leader that pulls the slices shortens `chat` by another tenth, and one that
only serves them loses. No group changed its view, and the objective was still missed at 1x, so view changes are not needed for that tail.

## Where does the time of a transfer go, with tail calls and the balancer?

On one machine a message delay is a few microseconds, and no host loses time to its neighbours, so it cannot show which stages and which hosts make the tail. A build that traces
each stage runs 1x, 5x and 10x, and rotates through the candidate designs: streams at the leader, relayed batches, and overlapping blocks.

## Does the tail go with leaders that avoid steal time, and does the scheduling of a replica matter?

Steal time and the waits behind a host's network threads exist only on separate virtual machines. A second traced build has streams at the leader and that choice of leaders, and rotates through seven ways of scheduling.

## Do real disks and a state beyond the memory behave like the disk model?

The model delays reads by a constant and has no page cache, and one machine has too much memory for a state that exceeds it. Two groups of 4 on one-core hosts run Beryl's mix and the cold queries.

This is one run of `fdce9d9f`. A process held all but about 1 GiB of each host's memory, and the states had 4.8 and 4.5 GB. The disks gave 14,000 to 35,000 reads/s at a depth of 32, and those of
the second group 17,000 to 30,000, measured with 32 processes on that one core. Steal time was up to 8% since the boot.

| Case | Result | p99 in ms |
|---|---|---|
| One group's share of Beryl at 5x, for 30 s | Nothing refused, no violation; the objective is missed | 299 to 315 in all classes |
| Queries of 20 rows | 10,900 and 12,100 rows/s | A neighbour: 408 and 279 |
| Queries of 100 rows | 10,200 and 11,100 rows/s | A neighbour: 289 and 317 |
| 1,000 invocations with one read per await | 8,200 rows/s | **A neighbour's updates: 14,401**; its queries: 3,650 |

So the model is too kind: it charges no CPU time for a read, and here that is the limit. The last row is far worse than its 373 to 887 ms under the model. [Cold awaits](cold-awaits.md) has its causes.

## How does version 4 compare with version 3 on the same hosts?

The traced runs used different hosts, whose speed differs by more than the changes. Both versions are installed on one fleet, and run in turns.

These are `c0f0bd8` and `f1c3f08a`, both `quick` builds, whose idle replicas kept running beside the other's. The balancer had settled and was stopped. Runs lasted 12 s, or 9 s at 10x. The least round trip
was 2 ms. Steal time had a median of 9%, and reached 43% on single hosts. A cell has the medians of the 16 generators' p50 / p99 in ms, for each run.

| Load | Class | Version 3 | Version 4 |
|---|---|---|---|
| 1x | `transfer` | 202 / 621, 183 / 365, 216 / 438 | 134 / 581, 132 / 238, 138 / 295 |
| 1x | `chat` | 126 / 502, 118 / 285, 121 / 347 | 109 / 542, 100 / 197, 103 / 270 |
| 5x | `transfer` | 439 / 864, 501 / 911, 434 / 784 | 217 / 447, 241 / 638, 219 / 406 |
| 5x | `chat` | 231 / 632, 243 / 554, 244 / 538 | 177 / 402, 189 / 590, 178 / 359 |
| 5x before the balancer | `transfer` | | 273 / 614 |
| 5x without the tail call | `transfer` | | 275 / 540 |
| 10x | `transfer` | Medians of 1,426 and 1,086, with 5,923 and 2,114 refused | 454 / 1,643 with 124 refused, and 440 / 1,309 with none |

At 5x the median is half of the released one, and the p99 is 0.52, 0.70 and 0.52 of it. No run meets the objective on all generators; the second at 1x does on 12 of 16. The p99 of the send lag had a median of 0 to 16 ms, but
reached 5 to 203 ms on the worst generator, so the runs at 5x and 10x are not valid by the benchmark's rule. The third pair at 10x did not finish in the time allowed. No generator's own check found a violation; the histories were not merged.

## What does the finished version 4 carry, and does it survive a power loss?

One machine cannot carry 60 groups at 5x, has no hosts of different speeds for the balancer to weigh, and cannot drop the unsynced writes of 420 replicas at once. The last run alternates
both versions with merged histories, saturates them, pauses f members of every group, and cuts the power of all hosts under load.

These are `c0f0bd8` and `0d62572e`, both `quick` builds, in this order within each load. The [balancer with speeds](slow-hosts.md#the-fleet-and-the-decision) had placed the services, and was stopped. The least round trip was 2 ms.
Steal time had a median of 11% over the whole time, and 38% on the worst host. Runs lasted 10 s, 8 s at 10x, and 6 s at 20x. `ssc check` merged all 16 histories of each run, and found no violation and no unanswered operation.

| Load | Version 4: `transfer` p50 / p99 in ms | Refused | Send lag p99 | Version 3 | Refused | Send lag p99 |
|---|---|---|---|---|---|---|
| 1x | 140 / 680, 140 / 430, 136 / 321 | None | 8, 8, 5 | 204 / 532, 228 / 521, 218 / 551 | None | 8, 6, 5 |
| 5x | 244 / 607, 249 / 487, 263 / 499 | None | 135, 11, 18 | 566 / 1,055, 543 / 953, 479 / 903 | None | 63, 18, 12 |
| 5x before any balancer | 305 / 776 | None | 74 | | | |
| 10x | 498 / 1,562, 520 / 1,338, 528 / 7,438 | 0.06, 0.15, 0.94% | 58, 34, 33 | Medians of 1,669, 1,223, 1,094 | 4.1, 3.8, 3.6% | 94, 90, 113 |
| 20x | 1,058,000 operations/s, or 11.8x | 32% | 263 | 836,000, or 9.3x | 37% | 1,056 |

At 5x, the median is 0.43 to 0.55 of the released one, and the p99 0.51 to 0.58. The objective is missed at every load, and at 1x the first run has a worse p99 than version 3.
At 1x the hosts were half idle, with up to 63% steal time, and a plain read already had a p99 of 161 to 413 ms. Version 4 changed its views 8 to 32 times per run, and version 3 2 to 8 times.
Only the runs at 1x are valid by their send lag. Version 3 saturated at 14x on an earlier fleet, so these hosts are about a third slower, and the ratio of 1.27 would give about 18x there, not 22x.

**Power loss.** All 105 hosts lost power 17 s into a run of 50 s at 1x, and restarted 5 s later. Refusals ended 5 s after the restart, and the p99 was then 266 to 362 ms per second, as before. The merged history of 4.5 million operations has no violation.

**Paused members.** Members 0 and 1 of every group were stopped for 20 s at 1x. In the first 8 s, the p99 per second was 1.8 to 7.6 s, and twice infinite, and about 5,000 operations were refused, nearly all for a refused call.
It then stayed at 0.7 to 2 s, and was back 3 s after they resumed. Version 2 had peaked at 1.2 s on another fleet. Version 3 did not run this case, so a regression is not excluded.
The logs show the longest stalls in groups 16 to 19. Each needed a member with 71% steal time for its quorum, and three of its leaders resigned within 3 s. Group 19 certified 7 blocks in 5 s.
A resignation cannot take a slow member out of a quorum that needs everybody, so resigning less while f members are silent is the next thing to try.

## Do the fixes of cold awaits hold on real disks?

The 14 s appeared only on hosts whose state exceeds their memory. One group of 4 on one-core hosts repeats that run with [the fixes](cold-awaits.md).

This is one run of a `quick` build with `0d62572e`, on other hosts than before. The state had 4.5 GB, and the page cache 0.6 GB. One host had 8% steal time, and the others under 2%.

| Case | Rows/s | p50 / p99 of a neighbour's updates in ms |
|---|---|---|
| Queries of 20; 100 rows | 17,000; 18,400 | 157 / 294; 117 / 287 |
| 1,000 invocations with one read per await, three periods | 11,400, 10,900, 9,600 | 260 / 699, 246 / 627, 259 / 549 |
| 1,000 timers with one read | 10,100 | 247 / 413 |
| 1,000 invocations with 20 reads per await; 500 updates with 20 reads | 13,600; 13,600 | 430 / 1,003; 412 / 888 |

The 14 s are gone. The neighbour still misses the objective.
