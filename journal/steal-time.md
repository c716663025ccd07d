# Leaders on hosts without steal time

## Problem

The [trace of a fleet](leader-streams.md) shows where the slowest requests are. At 1x, six groups of 60 had 58% of the waits above 100 ms. At 5x, three had 47% of those above 200 ms.
Their hosts had up to 60% steal time, and often so had the leader, although other members had about 5%. One group at 10x kept a leader with 37% for at least 10 s, beside six members with at most 9%, and
requests queued for 2 to 8 s.

The [test for slowness](gray-failures.md) compares delays with the typical delay. That was 0.9 ms at 1x, but 4 ms at 5x and 11 ms at 10x, because it includes the execution of blocks. So load hides a slow host.
The experiment had also doubled the leader's threshold in most periods.

Cells are the mean / p99 of the block cycle in ms at 5x. A row has the steal time of the fifth best member, which a quorum needs.

| Quorum | Leader below 4% | 4 to 10% | 10 to 20% | 20 to 35% | Above 35% |
|---|---|---|---|---|---|
| 4 to 10% | 29 / 54 | 33 / 63 | 37 / 78 | | |
| 10 to 20% | 36 / 65 | 45 / 87 | 53 / 93 | 56 / 115 | 72 / 175 |
| 20 to 35% | 42 / 88 | 53 / 92 | 55 / 92 | 68 / 126 | 87 / 243 |

## Options

The steal time of a host persists for tens of seconds, and is nearly independent of a member's role. Each policy was replayed on the recorded steal times, with a decision every 2.5 s.

| The leader resigns if its steal time exceeds | Leader's mean, p90, p97 in % | A group hands over every |
|---|---|---|
| Recorded | 6.3, 18, 33 | |
| That of the best peer by 5 points | 2.0, 5, 12 | 39 s |
| That of the third best by 5 points | 2.6, 7, 16 | 60 s |
| 1.5 times that, and 3 points | 2.8, 8, 18 | 51 s |
| The same, smoothed over two periods | 3.6, 10, 21 | 79 s |

## Choice

A leader resigns at 1.25 times the steal time of the (f + 1)th best peer, plus 4 points, smoothed over 1.5 s. Comparing with the best would let one faulty member end every view.
The successor applies the same rule before its first proposal, so a handover took 1.4 views in the replay. No consensus rule changes.

Followers below 20% served their clients about as fast as the best. Those at 20 to 35% applied blocks 38 ms late on average, and only 29% of them were on standby. So a member is slow from 20 points on.

A host that is slow without steal time is still found only by its delays.
