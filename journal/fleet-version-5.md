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

These are `fe9d73c5` and `eb0766de`. The least round trip was 2 ms, and steal time had a median of 2 to 5% in each run, and 31 to 57% on the worst host. Of 20 generators, the 16 with the least send lag ran.
All runs at 5x and 10x are valid, and their merged histories have no violation, no refusal and no unanswered operation. Cells are p50 / p99 in the order of the runs.

| Case | Version 4 | Version 5 | Target | Met |
|---|---|---|---|---|
| `transfer` at 5x, 10 s | 149 / 275, 142 / 252, 137 / 234, 148 / 282 | 126 / 233, 130 / 223, 128 / 230, 123 / 213 | The objective | **In 4 runs of 4;** version 4 in 1 |
| The ratio of their means | | 0.88 / 0.86 | 0.75 | No |
| `post`; a read at 5x | 159-171 / 270-326; 47-49 / 117-145 | 197-207 / 328-347; 41-43 / 102-117 | | |
| `transfer` at 10x, 9 s | 215 / 378, 216 / 383, 227 / 392 | 204 / 357, 203 / 361, 220 / 399 | 0.7 of the p99 | No: 0.97 |
| Goodput at 20x, 6 s, thousands/s | 1,199, 1,370, 1,388 | 1,260, 1,227, 1,258 | 1.25 times | No: 0.95 |
| The same at 40x | 1,439, 1,392, 1,452 | 1,307, 1,347, 1,343 | 90% of that at 20x | Yes, but 0.93 of version 4 |
| p99 of the admitted transfers at 20x; at 40x | 3,376, 2,602, 3,072; 2,801, 2,658, 2,188 | 1,078, 1,004, 923; 947, 957, 1,038 | 1 s | About. `post` takes up to 1.8 s |
| A power loss at 10x: seconds from the restart until under a tenth is refused | 8, 5, 5 | 5, 4.5, 4 | No refusal after 4 s | No |
| Until under 1% is refused | 14, 10, over 14 | 7, over 12, 5 | | |
| The p99 of all classes 8 s after the restart | 3,408, 2,867, 3,121 | 521, 612, 507 | | |

The rows on overload are medians of the generators, and nine of those twelve runs are invalid. Their histories were not merged.

**Power loss.** The merged histories of version 5 have 73 million operations and no violation. One update, sent during the outage, counts as unanswered: the client ended it with an error that the benchmark does not record.
Each of these runs began 10 s after its cluster had been restarted. Before the power loss, version 5 then refused 1 to 6% of the load at a p99 of 0.4 to 0.7 s, and version 4 up to 3% at 0.4 to 2.3 s.
So **near its capacity, version 5 refuses what version 4 queued.**

**Paused members.** Members 0 and 1 of every group were stopped for 11 s at 5x, on another fleet with 2 to 5% steal time. Two earlier attempts and a third pair gave no figures, because the pauses began before the runs or
the reports were lost. In the second pair, the pause began with the run. Only the first run of version 5 is valid, and the histories were not merged. Cells are the p99 of all classes per second, as the median of the generators.

| | Version 4 | Version 5 | Target |
|---|---|---|---|
| Without the fault | 200 to 270 | 250 to 290 | |
| The worst second; that of the worst generator | 993, 676; 1,262, 1,147 | 1,006, 940; 1,090, 1,065 | 1.5 s: met |
| From 3 s on, until they resume | 336 to 471, 287 to 452 | 322 to 438, 304 to 387 | Twice the first row: met |
| The 3 s after that | Up to 860, 645 | Up to 420, 401 | |
| Refused | None | None | None: met |

Version 4 met the target on these hosts too, so the runs do not show that the stalls of 5 s are gone. On hosts whose steal time rose above 50%, [an earlier commit](paused-members.md) refused 8,365 operations.

**Real disks.** One group of 4 on one-core hosts ran `cold_disk.toml` at 5x for 21 s, after a restart and a warm-up of 10 s, with 4.8 GB of state and under 1 GB of page cache. All runs are valid, and nothing was refused.
`transfer` had 73 / 171, 87 / 358 and 101 / 444 in version 5, and after each of those 70 / 163, 90 / 247 and 145 / 419 in version 4. **Each version met the objective in one run of three,** and the figures follow the time
more than the version. On other hosts, `bd435259` met it [in three of three](cold-scans.md).

### The table, afterwards

This is `eb0766de` with the trace and no switch, as a `quick` build, on the same hosts. It is slower than the release build, for reasons that were not separated: the build, the trace, and a host that was missing while its balancer settled.
Each load ran once, for six periods, and all four runs are valid. **The limit** is 27 ms: 23 one-way delays of 1 ms and 8 log writes of 0.55 ms. The release build takes 4.7 times that at 5x, and 7.7 times at 10x.

| | 1x | 5x | 10x | 20x offered |
|---|---|---|---|---|
| `transfer`, p50 / p99 | 112 / 186 | 176 / 291 | 308 / 660, and 0.1% of all refused | 12.4x completed, with a p99 of 1,022 |
| Its median over the limit | 4.1 | 6.5 | 11 | |
| A read | 32 / 83 | 52 / 131 | 98 / 372 | |
| **Stages:** p50 / p99 of all; then the mean of the 30th, the 54th and the last group | | | | |
| A request waits for its batch | 8 / 29; 8, 12, 18 | 12 / 44; 13, 17, 20 | 16 / 161; 18, 38, 51 | 56 / 259; 69, 78, 88 |
| That batch to its certificate | 16 / 52; 18, 24, 32 | 26 / 89; 29, 45, 56 | 68 / 228; 68, 122, 139 | 117 / 319; 125, 136, 148 |
| A slice to its certified induction | 19 / 49; 19, 26, 33 | 30 / 76; 30, 42, 49 | 54 / 160; 55, 90, 111 | 90 / 239; 96, 110, 212 |
| Proposal to prepare certificate | 5 / 13; 5, 7, 9 | 7 / 22; 7, 10, 14 | 14 / 56; 16, 27, 30 | 21 / 75; 22, 26, 30 |
| That to the certificate | 5 / 15; 5, 7, 10 | 7 / 23; 8, 12, 16 | 18 / 91; 20, 44, 50 | 31 / 147; 34, 43, 50 |
| That to the next proposal | 5 / 14; 5, 7, 9 | 8 / 23; 9, 12, 14 | 10 / 23; 10, 12, 14 | 5 / 53; 8, 10, 13 |
| Within those: the leader's execution | 2 / 9; 2, 3, 5 | 6 / 23; 7, 10, 12 | 17 / 65; 20, 29, 35 | 20 / 85; 23, 26, 28 |
| One of its two log writes | 1.1 / 5; 1, 2, 2 | 1.3 / 8; 2, 3, 4 | 2.1 / 26; 3, 6, 11 | 2.2 / 37; 4, 6, 8 |
| **Event loops of the fastest 54 groups,** % of the time: leader; follower | | | | |
| Computing: execution, or waiting for its thread | 4; 6 | 15; 15 | 30; 34 | 35; 39 |
| Computing: all else but receiving | 12; 8 | 15; 10 | 18; 13 | 18; 13 |
| Receiving and decoding | 7; 6 | 9; 7 | 10; 8 | 11; 8 |
| Sending | 3; 1 | 4; 1 | 5; 2 | 6; 2 |
| Writing the log itself | 13; 11 | 10; 9 | 7; 6 | 8; 6 |
| Waiting for a message or the log thread | 61; 67 | 47; 57 | 29; 37 | 22; 31 |
| Within all of those, waiting for a core | 14; 8 | 20; 12 | 28; 19 | 31; 23 |
| Their hosts, %: user; kernel; stolen; idle | 21; 22; 9; 48 | 29; 23; 6; 42 | 42; 24; 5; 29 | 44; 25; 5; 26 |
| Steal time of the fifth best host, %: the median group; the last six | 8; 11-20 | 6; 9-27 | 5; 3-8 | 4; 2-6 |

The last groups execute no more than the others. Up to 5x they have more steal time. At 10x they have not, so their hosts are probably just slower.

### One machine

`fe9d73c5` and `04d199eb` alternated as `quick` builds on an otherwise idle machine with 32 cores, in the cases of [performance](../docs/performance.md).

| Case | Version 4 | Version 5 |
|---|---|---|
| `peer_mix`: p50 at 2,000/s; goodput at 55,000/s in thousands | 8, 6, 6; 40, 37, 46 | 8, 7, 7; 40, 31, 36 |
| Its p99 at 55,000/s | 1,165, 1,039, 854 | 567, 283, 530 |
| `one_core`; `four_cores`: goodput in thousands/s | 56, 53, 58; 113, 108, 122 | 44, 50, 56; 108, 109, 120 |
| `4_groups`; `20_groups`: p99 | 159, 140, 146; 354, 295, 254 | 145, 152, 130; 219, 277, 224 |
| `reads`; `large_arguments`; `viral_room`: p99 | 22, 24, 21; 72, 98, 94; 83, 84, 87 | 69, 23, 20; 85, 92, 83; 79, 83, 87 |
| `leader`: commits resume after a kill; a pause | 26, 22, 19; 235, 228, 237 | 23, 21, 17; 231, 230, 226 |

### What stands in the way

- **Latency.** Hosts are 30 to 40% idle, but each way to use that time for a [shorter cycle](coordination.md) costs as much in packets and fixed CPU time as it saves. The changes won back the cost of the bug fixes and 12% more.
- **10x.** Nearly every slice has an urgent message there, so lingering saves few, and execution takes a third of the time. It is [about as fast as in version 4](execution-per-block.md).
- **Goodput.** [Admission](overload.md) buys its threefold shorter waits with 5 to 10% of the goodput, and leaves a fifth of the hosts idle. A gain of 25% needs fewer executions per operation.
  [Attested queries](../experiments/attested-queries/README.md) would give at most 13%, and have still not run on a fleet.
- **Power loss.** The first replies follow the restart within 2 s. The rest is the backlog of the outage, which a group at 10x of a capacity of 14x clears slowly.
