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
The successor applies the same rule before its first proposal, so a handover took 1.4 views in the replay. If the successor has stopped reporting, it takes 20 points, because that view would
end only by a timeout. No consensus rule changes.

Followers below 20% served their clients about as fast as the best. Those at 20 to 35% applied blocks 38 ms late on average, and only 29% of them were on standby. So a member is slow from 20 points on.

A host that is slow without steal time is still found only by its delays.

## On a second fleet

Other hosts had about the same mean steal time: 14.5% at 1x, and 14% at 5x. The build also had [streams at the leader](leader-streams.md) and the shorter lingering, so the latencies do not show
this change by itself. Cells are the p50 / p99 in ms over all generators. The first fleet's are from its two or three periods without a switch.

| | 1x | 5x | 10x |
|---|---|---|---|
| `transfer`, first fleet | 154 / 423 | 269 / 1,005 | 493 / 3,477 |
| `transfer`, second fleet | 130 / 292 | 267 / 665 | 510 / 3,936 |
| `post`, first; second | 257 / 560; 154 / 334 | 398 / 1,189; 303 / 700 | 642 / 3,644; 603 / 3,963 |
| Steal time of the leaders, mean in %, first; second | 8.0; 2.3 | 6.3; 2.6 | 3.5; 2.0 |
| p99 send lag on the second fleet | 6 | 25 | 122 |

A group changed its view every 35 s at 1x, and every 88 s at 5x. The runs at 5x and 10x are invalid by their send lag, and the check of the one at 10x was stopped. **All targets are missed.**

At 5x, the tail is now in groups where three members lose 35 to 65%, so that each quorum has one of them. At 10x, four groups on the same seven hosts had 81% of the waits above 500 ms, with queues of seconds.
Their quorums mostly had less than 20% steal time, so those hosts are probably just slower. Only less CPU time per operation, or a balancer that weighs the speed of a group, would help there.

The same run rotated seven further variants, each on other groups at a time. Cells are the mean / p99 in ms of a slice's time from arrival to induction.

| Variant | 1x | 5x | 10x |
|---|---|---|---|
| None | 24.8 / 74 | 54.3 / 184 | 94 / 261 |
| **No pause between blocks** | 25.2 / 79 | 49.1 / 158 | 93 / 321 |
| An eighth of the grace period | 24.5 / 66 | 54.4 / 171 | 99 / 318 |
| A time slice of 0.3 ms for the event loop | 25.1 / 71 | 52.2 / 171 | 93 / 260 |
| The same, and 20 ms for the other threads | 23.7 / 63 | 53.7 / 177 | 92 / 248 |
| No execution thread | 24.8 / 77 | 54.8 / 183 | 96 / 271 |
| Members on standby sign last | 25.1 / 77 | 56.5 / 202 | 100 / 310 |
| Three signing attempts at once | 26.6 / 85 | 54.8 / 186 | 95 / 262 |

The guess was that members vote early and then sign late, because their execution lags. Neither choice of signers gains anything. Time slices gain at most 4%, and were not kept.

The [pause](pacing.md) is for crowded hosts, whose threads wait 2.6 times as long as they run. These leaders waited 0.7 to 1.0 times as long, and paused for 5 ms at 5x. The pause now starts at a ratio of 1.0 instead of 0.6, and
is full at 1.6 as before. That threshold itself was not run on either kind of host.

## The expected failure

In `more_than_f_followers_with_much_steal_time_keep_the_objective`, followers lose 60% of their time in stalls of 8 to 80 ms. With two of 7 the p99 is 163 ms, and with three it is 265 ms.
Each quorum then has one of them, so no choice of leader, carriers or signers avoids it.
