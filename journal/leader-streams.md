# Streams from leader to leader, and no shorter block cycle

## Problem

On 60 groups of 7, a transfer waits for four blocks and about 40 message delays, on hosts that are 40% idle. A hop takes ten delays:
the certificate, the slice, half a cycle of six, the batch, and four of consensus. From leader to leader it takes eight. If the leader also
proposes with each prepare certificate, it takes six, which is the least for two phases.

## Where the time goes

`experiments/stage-trace` rotated twelve settings every 2.5 s on 105 hosts of 4 cores, after the balancer had settled. The least round trip was 3 ms.
The mean steal time was 17% at 1x, and some hosts lost 60% for minutes. Cells are the mean / p99 in ms over all groups, without a switch.

| Stage | 1x | 5x | 10x |
|---|---|---|---|
| Request to its batch | 13 / 56 | 23 / 113 | 113 / 1,878 |
| Slice to its batch | 11 / 47 | 16 / 62 | 17 / 65 |
| Batch at the leader to the proposal | 4.8 / 35 | 10 / 64 | 21 / 96 |
| Proposal to prepare certificate | 6.5 / 21 | 11 / 56 | 24 / 88 |
| Prepare certificate to certificate | 7.5 / 30 | 16 / 103 | 45 / 205 |
| Of those two: execution; a log write | 2.2; 1.3 | 8.4; 2.0 | 20; 3.0 |
| Certificate to its application at a follower | 1.1 / 31 | 25 / 877 | 55 / 2,127 |
| Delay of a slice beyond the shortest | 2.1 / 14 | 4.8 / 38 | 9.9 / 55 |
| Arrival of a slice to its certified induction | 38 / 130 | 69 / 303 | 129 / 429 |

An event loop waited for a core for a third to three quarters as long as it ran. The [tail](steal-time.md) is in few groups.

## Variants

Cells are the p50 of `transfer` over all 16 generators, from two to four periods each. Equal settings differ by up to 20% between rotations, and their p99 by a factor of 3,
so the p99 decides nothing. The last column has the cycle, and a slice's time from arrival to induction, at 5x.

| Setting | 1x | 5x | 10x | Cycle; slice |
|---|---|---|---|---|
| None | 154 | 269 | 493 | 36; 69 |
| The proposal follows the certificate, and batches leave with the share | 153 | 278 | 500 | 27; 69 |
| **Leader to leader (L)** | 129 | 254 | 403 | 37; 52 |
| L, and that shorter cycle | 146 | 241 | 398 | 30; 50 |
| The same, and the leader proposes before it verifies | 144 | 237 | 389 | 29; 52 |
| The same, but instead the leader relays small batches | 140 | 235 | 388 | 29; 53 |
| L, the proposal follows the certificate, and batches leave with the vote | 147 | 281 | 410 | 29; 51 |
| L, and the proposal leaves with the prepare certificate (chained) | 153 | 264 | 433 | 17; 56 |
| Chained, with relays | 144 | 241 | 472 | 14; 50 |
| Chained, with relays, and before verification | 136 | 244 | 464 | 17; 53 |

## Choice

**Only L is kept.** It shortens a slice's time at the destination by 21 to 29%, and saves the certificate's delay at the source. It raises the CPU time of the leader by
16 to 25%, lowers that of the followers by up to 5%, and makes the leader send 5, 14 and 24 MB/s at the three loads.

- **The view starts without it.** The followers then take the streams of a paused leader at the view change, with a sixth of the handshakes each. A new leader that took them
  at once would need up to two handshakes per peer group, look slow, and resign.
- **Its load is no reason to resign.** The threshold for slowness of a leader that carries rises by the excess of its rounds, up to twice. At the second excess it returns the streams, and it resigns at the next; see [below](#a-leader-that-stalls).
  The runs on separate hosts always doubled it. In the simulator (`GrayCase::SlowCpu(0, 0.2)`, seeds 1 to 4), a leader that stalled for 20% of the time then resigned after a mean of 3.6 s, and all four seeds missed the objective from 3 s on.
  With the allowance by its rounds, and the streams returned at the third excess, it took 2.7 s and one seed missed. Without streams at the leader, or with them but with neither allowance, it takes 1.9 s and one seed misses.
  Resigning at the third excess was rejected: where the streams cause the delay, each successor would resign too.
- **The limit on yielding now starts with a takeover.** It had applied to every change of the carrier, so a follower would have pulled a second copy for 10 s.
- A follower that was still subscribed to an idle stream had followed the redirect to the other leader. When both leaders paused, no live member knew another, and the
  stream stalled for 960 ms. A follower now leaves an idle stream after 1 s, and a new carrier announces its first unacknowledged head whenever that appears.

In the simulator's gray failures, the p99 from 3 s after the fault is 148 to 165 ms. It was 187 to 195 ms [at an earlier commit](gray-failures.md).

## Wrong guesses

**Chaining halves the cycle and gains nothing,** for the third time. The simulator, whose packets and wake-ups are free, gave a p99 of 110 ms with it against 150 ms, so it was
built for production before the fleet had answered. On real hosts the wait for the proposal fell by 2 to 3 ms, and the two phases grew by 7 to 11 ms:
a share waits for the log write of the next vote, and the leader waits for a core half as long again. Relays remove half of the followers' packets, and about cancel that loss.

Forwarding before the certificate was not built. Its safe form saves the same two delays as L.

## Lingering

With an interval of 35 ms instead of 100 ms, the p50 of `post` fell from 257 to 194 ms at 1x, and `transfer` went from 154 to 159 ms. At 5x, `post` stayed at 398 ms
and `transfer` rose from 269 to 298 ms. So lingering pays only under load. Its bound is now two induction latencies instead of six, which on that fleet is about 40 ms at 1x
and 70 ms at 5x.

## A paused leader

The first version announced one head per subscription. If the paused leader had delivered that head and only its acknowledgement was missing, the destination ignored it.
The stream then waited for the next leader to take it, or for a probe. A carrier now announces up to five heads, until its server subscribes in return.

These are `faults.toml` at a third of its rate on 2 groups of 7, with four pauses of a leader in 26 s instead of its faults. Commits resumed after 0.2 to 0.3 s in the first three pairs of runs.
Each row alternated with runs of the code before streams at the leader. The host was much busier for the first row, and the second used a debug build.

| Announced heads | Slowest `transfer`, ms | The same before streams at the leader |
|---|---|---|
| One | 834, 862, 824 | 532, 707, 515 |
| Up to five | 238, 235 | 483, 482 |

## A leader that stalls

A leader that returned its streams at the third excess needed a fourth to resign. `measure_leader_replacement` in the simulator's `gray_failures.rs` runs 6 seeds of 4 groups.

| The streams return at | Mean time to resign: stalls of 20%; 5% loss | Seeds above 250 ms with the stalls |
|---|---|---|
| The third excess | 2.66 s; 1.73 s | 2 |
| The second, if that is twice the threshold | 2.18 s; 1.41 s | 2 |
| **The second** | 1.94 s; 1.41 s | 0 |
| The same, with [the fix of the redirects](bugs/streams-stay-on-a-lossy-server.md) | 2.11 s; 1.28 s | 1 |

`measure_noisy_hosts` has a p99 of 202 ms and 10 view changes with the first row and with the third. On real hosts, leaders will return their streams more often; that was not measured by itself.
