# Version 5 on separate machines

Each section names a question that one machine of 32 cores has left open. The fleets have 60 groups of 7 on 105 shared virtual hosts of 4 cores, and generators of 8 cores.
They run `beryl_peak.toml` with the balancer. Fleets differ by 2x, and one fleet by a third from minute to minute, so compare only within a table. Times are in ms.

## What does a message delay consist of?

On one machine a packet arrives in microseconds. On a fleet, a block's six message delays take most of its cycle. Four hosts exchanged 500 bytes over TCP, once per setting. Cells are the range over the hosts.

| Packets/s that a host sends | Round trip: p50; p99 | With a thread of the idle class spinning on each core | CPU time per packet and end, µs |
|---|---|---|---|
| 400 | 1.4-1.9; 2-3 | 1.6-1.9; 4-9 | |
| 3,600 | 1.6-1.8; 3-5 | 1.4-1.9; 14-17 | About 100 |
| 9,000 | 1.9-2.3; 4-5 | 1.7-2.5; 17-21 | About 75 |
| 19,000 | 3.0-3.8; 6-9 | 2.3-2.9; 20-29 | About 55 |

The guess was that a halted virtual core wakes slowly, so that polling would pay. It gains little at the median, and triples the p99. Pinning four busy threads to a core each changed neither their wait
nor the round trip. An idle host writes and syncs 4 to 128 KiB in 0.5 to 0.6 ms, also with `O_DIRECT` or `O_DSYNC`.

## Where does the time go at full size, with the bug fixes?

One machine cannot carry 60 groups of 7 at 5x. This is `bd435259` with [the trace](../experiments/stage-trace/README.md), as a `quick` build without link-time optimization, and so slower than a release.
The least round trip was 3 ms. Each load ran once, and the table has its periods without a switch: three of 1.2 s at 1x and 5x, two at 10x, and four at 20x. Only the run at 1x is valid;
in the others, one to eight of 18 generators had a send lag above 10 ms. No generator found a violation, but the histories were not merged.

**The limit** of a transfer is 39 ms: 23 one-way delays of 1.5 ms and 8 log writes of 0.55 ms, without any CPU time or queue.

| | 1x | 5x | 10x | 20x offered |
|---|---|---|---|---|
| `transfer`, p50 / p99 | 157 / 352 | 235 / 438 | 838 / 4,165, and 7% of all refused | 9.9x completed, with a p99 of 5,100 |
| Its median over the limit | 4.0 | 6.0 | 21 | |
| A read | 51 / 174 | 85 / 228 | 304 / 3,651 | |
| **Stages:** p50 / p99 of all; then the mean of the 30th, the 54th and the last group | | | | |
| A request waits for its batch | 13 / 44; 14, 18, 19 | 16 / 61; 18, 21, 29 | 48 / 3,541; 148, 647, 1,488 | 135 / 2,809; 290, 550, 1,131 |
| That batch to its certificate | 25 / 122; 30, 58, 70 | 45 / 167; 53, 85, 123 | 188 / 490; 198, 284, 318 | 207 / 520; 215, 262, 404 |
| A slice to its certified induction, three times per transfer | 29 / 111; 30, 54, 60 | 45 / 135; 47, 68, 106 | 121 / 363; 171, 237, 260 | 167 / 441; 178, 242, 388 |
| Proposal to prepare certificate | 8 / 33; 9, 16, 19 | 12 / 42; 14, 20, 31 | 36 / 123; 43, 61, 71 | 57 / 148; 60, 75, 94 |
| That to the certificate | 7 / 43; 9, 17, 21 | 13 / 70; 14, 24, 54 | 76 / 269; 94, 141, 166 | 69 / 250; 77, 101, 180 |
| That to the next proposal | 7 / 19; 7, 11, 13 | 11 / 27; 11, 14, 15 | 7 / 38; 2, 11, 22 | 7 / 58; 4, 14, 39 |
| Within those: the leader's execution | 4 / 16; 5, 8, 9 | 13 / 43; 16, 21, 24 | 27 / 98; 31, 47, 53 | 34 / 120; 39, 51, 68 |
| One of its two log writes | 1.4 / 8; 2, 3, 4 | 1.9 / 16; 3, 4, 6 | 2.7 / 44; 5, 10, 16 | 6.4 / 84; 17, 21, 26 |
| **Event loops of the fastest 54 groups,** % of the time: leader; follower | | | | |
| Computing: execution, or waiting for its thread | 6; 10 | 25; 29 | 38; 50 | 48; 54 |
| Computing: all else but receiving | 18; 12 | 19; 12 | 16; 15 | 16; 14 |
| Receiving and decoding | 10; 7 | 11; 8 | 9; 10 | 9; 10 |
| Sending | 5; 2 | 7; 2 | 4; 4 | 6; 4 |
| Writing the log itself | 10; 9 | 7; 6 | 4; 6 | 1; 2 |
| Waiting for a message or the log thread | 51; 60 | 31; 43 | 29; 15 | 20; 15 |
| Within all of those, waiting for a core | 20; 11 | 26; 16 | 22; 28 | 24; 25 |
| Their hosts, %: user; kernel; stolen; idle | 24; 20; 15; 41 | 39; 20; 8; 33 | 52; 23; 8; 17 | 56; 22; 8; 14 |
| Steal time of the fifth best host, %: the median group; the last six | 15; 27-30 | 8; 14-26 | 6; 5-19 | 6; 10-14 |

**The last groups are last because of slower machines.** They executed no more transactions than the others. At 1x and 5x, each of their quorums needs a host with much steal time. Both phases then take
twice as long, although only the second waits for an execution, and their clients gain nothing from the best follower: its batches take 62 ms to their certificates, and those of the fifth best 61 ms.

**From 5x on, the machines do not mostly wait.** A third of the cores are idle, but a block costs a follower about 5.5 ms of CPU time whatever it holds, and 16 ms at 5x. Of its 590 transactions, about 86% belong to the fan-outs of `post`.
The network tunnel takes 13% of a host. So replicas must do less; [other ways to coordinate](coordination.md) gain little.

## What have the bug fixes cost?

Release builds of `fe9d73c5` and `bd435259` took turns at 5x on a second fleet, whose least round trip was 2 ms. Cells are the medians of the 16 generators' p50 / p99 of `transfer`, with the median steal time. No run is valid.

| Version 4 | With the fixes |
|---|---|
| 226 / 541 at 13% | 185 / 413 at 5% |
| 162 / 306 at 4% | 201 / 409 at 6% |

The steal time decides more than the build. At equal steal time, the fixes probably cost 10 to 15%.

## Which changes of the coordination gain by themselves?

Two rotations through fixed settings had too few periods to tell 5% from the drift. A third fleet draws each switch at random for every period, so that all periods measure all switches.
A fourth does the same for further switches, on top of the longer lingering. [Coordination](coordination.md#random-settings) has the results.
A fifth asks how many blocks should overlap near saturation, and at it.

## How does the finished work compare with version 4?

One machine has neither 60 groups at 5x, nor hosts of different speeds, nor a power loss of 420 replicas. Release builds of both versions take turns in each hard case, and a traced build repeats the table.
