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
