# Shorter cycles, fewer packets, and the scheduling of threads

## Problem

At 5x, a transfer takes [six times its limit](fleet-version-5.md#where-does-the-time-go-at-full-size-with-the-bug-fixes), on hosts that are a third idle. A block has 280 packets, each of which costs 55 to 100 µs at both ends.
Earlier work tried one change at a time, and each was within the noise. The guess was that they add up: fewer packets would make room for a shorter cycle.

## Rotations

`experiments/stage-trace/coordination.patch` changes the setting of all replicas and clients every 1.5 s. The first fleet gave each setting three or four periods at 5x, and the second five or six.
Cells are the p50 of `transfer`, the mean cycle in ms, and the packets per block among members, to groups, and with clients.

| Setting | First fleet | Second fleet |
|---|---|---|
| None | 235; 38; 95, 50, 134 | 230; 34; 93, 50, 108 |
| `X`: execution always has its thread | 243; 40; 101, 51, 142 | |
| `e`: batches leave with the share, and the proposal with the certificate | 253; 35; 88, 47, 126 | |
| `a`: no attestations | 245; 39; 84, 50, 141 | |
| `r`: the leader relays all batches | 259; 41; 60, 51, 145 | |
| `Ky`, `ky`: all clients use one follower; two followers | 236; 39; 75, 51, 102 and 225; 37; 78, 50, 104 | |
| `f`: clients write five times per latency, not eight | 234; 36; 93, 48, 90 | |
| `l`: fan-outs linger for 150 ms | 232; 37; 96, 38, 134 | |
| `Kylf` | 220; 37; 73, 37, 68 | |
| `eXKylf` | 208; 28; 59, 32, 59 | |
| `eXkyf` | | 228; 26; 63, 45, 52 |
| The same, and `l` | | 209; 23; 60, 29, 46 |
| The same as `eXkyf`, and short time slices for the event loop, long ones and nice 5 for the execution | | 213; 24; 62, 43, 46 |
| The same as `eXkyf`, and the execution in the idle class | | 236; 27; 64, 45, 54 |
| `eXkfpq`: batches leave with the lock, and the leader waits for none | | 231; 25; 62, 44, 46 |
| The same, chained | | 242; 16; 47, 28, 31 |

**The guess was wrong.** With 160 packets instead of 250 and a cycle of 26 ms instead of 34, a transfer is as slow as before. The extra blocks take the saved CPU time, and the hosts stay a third idle. The packets that were saved are
those of followers, whose hosts receive 15,000 TCP segments/s, while those of leaders receive 30,000. Chaining fails for the fourth time.

The steal rule moves the leaders of groups that share seven hosts to the same one: half of all leaders shared their host with three others. Spreading them was not built. Four leaders on a host without steal time
induct a slice in 33 ms, and one leader on a host with 2 to 6% takes 37 ms.

Not built either: members that sign a header which f + 1 others have computed. It would take the execution off the slowest member of a quorum, but in slow groups the second phase is only 5 to 7 ms longer than the first.

## Random settings

A rotation gives a setting five periods, which drift by 10%. Three further fleets drew every switch at random for each period, so that all 37 to 82 periods of a run measure all switches.
`regress_trace.py` fits the logarithm of the latency to the switches, a cubic trend and the steal time. Cells are the change of the p50 of `transfer` in %, with its standard error, as the mean over the other switches.
The third fleet had fast hosts. The fourth had little steal time and a slow network, and the fifth was in between. Both of those had `l` on throughout.

| Switch | Third, 5x | 8x | Fourth, 5x | 8x | Fifth, 5x | 9x |
|---|---|---|---|---|---|---|
| The mean p50 / p99 in ms | 166 / 297 | 227 / 462 | 243 / 398 | 444 / 941 | 183 / 424 | 342 / 751 |
| Standard error | 1.3 | 1.7 | 0.8 | 1.5 | 1.5 | 1.5 |
| **`l`: fan-outs linger for 150 ms** | **-9.4** | **-4.5** | | | | |
| `L`: for 250 ms | | | -1.7 | +1.0 | | |
| **`R`: TCP's least timeout is 48 ms, not 28** | | | **-3.5** | **-2.8** | | |
| `e`: the shorter cycle | +4.3 | +3.1 | | | | |
| `b`: votes go to all members | +5.4 | +7.8 | | | | |
| `h`: a quarter of the grace period | +1.6 | -2.3 | | | | |
| `z`: no pause | -1.7 | -0.8 | +1.3 | +2.3 | | |
| `M`: blocks overlap after 120 ms, not 40 | | +1.1 | -0.1 | -1.7 | +1.3 | -1.7 |
| `i`: the certificate leaves before the leader applies it | +1.6 | -2.0 | | | | |
| `X`: execution always has its thread | +1.5 | +4.9 | | | | |
| `n`: it never has | | | -1.2 | -0.8 | -1.4 | -0.1 |
| `W`: the event loop always writes the log | +1.1 | -2.1 | -0.5 | -0.6 | -0.6 | -1.2 |
| `s`: time slices | -2.9 | +1.2 | +0.1 | +2.3 | | |
| `N`: nice 5 for the execution | -2.3 | +0.7 | -0.1 | -0.7 | | |
| `u`: requests and slices do not advance the replica during a block | | | -0.2 | +2.6 | | |
| `v`: followers verify batches on arrival | | | | | -0.9 | -1.3 |
| `B`: the leader verifies no batch of 12 signatures or more | | | +1.3 | +2.1 | | |
| `G`: attestations from 4 signatures on | | | -0.3 | 0.0 | | |
| `F`, `f`: clients write 16 times per latency; 5 times | | | +5.8 | +5.5 | -1.5 | -0.7 |
| `k`: all clients use two followers | | | -0.3 | -3.3 | -0.8 | -2.7 |

Half of the replicas used CUBIC instead of BBR on the third and fourth fleet. The delays of their links were equal within 0.3 ms.

## Choice

**Only the two changes that remove packets from the hosts of leaders are kept.** Those hosts are the bottleneck. With `l`, leaders send 38% fewer slices, and their executions, log writes and links all get a fifth faster.

- **Lingering** lasts up to 150 ms and eight induction latencies, instead of 100 ms and two. Reads gain 10%, and the p99 of `transfer` 7%. **`post` pays:** its median rises by 24% at 5x and 3% at 8x, and on the first fleet from 193 to about 320 ms at 1x.
  Its objective is 1 s. Nearly all remaining slices have an urgent message, so a longer interval gains little.
- **The timeout** of 28 ms also cut the 40 ms for which TCP delays an acknowledgement. Two loopback sockets that each sent a slice every 45 ms on average needed 0.54 pure acknowledgements per slice, and 0.40 with 48 ms or more.
  Setting `TCP_QUICKACK` after each read gave 0.37. **A lost packet now waits 20 ms longer;** that was not measured.

`M` cut the p99 by 27% at 8x on the fourth fleet, but by 3 to 7% on the others, and at 18x it raised the median by 27%. `k` raised the p99 by 25% at 18x. `n` and `W` may each gain 1%, which is not worth their cost on slow disks.

A limit of two uncertified blocks was meant to run on the fifth fleet. Its build had failed unnoticed, so that fleet ran the binary of the fourth, and the limit is untested.
A switch that made the leader batch its slices only with the proposal stalled the group of the payments service, which has few requests, and is left out. On the third fleet it also distorted `M`.

With the same host as the leader, each further leader there slows an induction by 3.5 to 5%, as much as two points of steal time. The leaders stack on the best hosts, so the net effect is within 5% of zero.

## What stands in the way

A leader at 5x still sends and receives about 1,200 slices per second, nearly one per urgent message, and up to four leaders share a
host and its tunnel. The profile of a replica is flat: [execution](execution-per-block.md), the [data path](data-path.md) and the [compiler](guarded-optimizer.md) each gave a few percent.
