# Balancing load continuously

## Problem

Every transfer of Beryl waits for the group of the payments service, and that group is the slowest. On 60 groups, the busiest has 1.5 times the mean load.
`ssc cluster rebalance` ran once, counted only fuel, and took the busiest services from one member. The floor is the mean, or the load of the largest service.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where does it run? | In the groups | No. It needs a view of all groups, and no group is in charge |
| | In a client with one operator key | Chosen. It stores nothing, and the cluster serves without it |
| What is load? | CPU time | No. It includes the fixed cost of blocks, and the speed of the host |
| | Fuel | No. `set_profile` took 42 µs for 7,600 fuel, and `read_feed` 39 µs for 30,600, blocks included |
| | Fuel, plus 10,000 per transaction and per call | Chosen. The constant is a rough fit to single runs of seven classes on a busy machine. It still underestimates signed updates |
| When is a group hot? | Above the tolerance in one measurement | No. Noise would move services |
| | By a CUSUM test over intervals of 2 s | Chosen. Twice the tolerance takes 6 s |
| What about size? | Even it out too | Only without `--watch`. It would refill the group of a hot service |
| | A cost above half of the capacity, and a limit at three quarters | Chosen |
| What stops oscillation? | A cooldown per slot | No. Other slots would move back |
| | A doubling cooldown in which a source accepts nothing | Chosen. Every cycle needs a source that accepts slots |

A dominant service weighs more than its load, so that its group keeps headroom. That costs at most 3% of the capacity. Its gain was not measured by itself.

## What failed

| Mistake | Found by | Fix |
|---|---|---|
| Ranking by gain per second of copying divided a large excess in size into many tiny moves | The test of the planner | Only `--watch` ranks so |
| With two dominant services in one group, a plan moved all neighbours and then one of the two to the same destination | Seed 220 of the model | An inevitable large move comes first |
| That rule then moved the largest service | 1,000 seeds of the model | It prefers any other |

Seed 282 returned 30 services to their first group after 3 minutes. Errors of measurement had filled their destination up to the tolerance, and their first group had ended its cooldown with the most room.
Slots now return within an hour only from twice the tolerance. Seeds 0 to 999 then pass all checks of the test.

## Measurements

All ran on one shared machine with 32 cores, beside other builds. No run had a violation.

With `beryl_peak.toml` at 0.5x on 60 groups of 1, one round of 9 moves took 3.0 s for 1,346 services. The busiest group fell from 1.50 to 1.21 times the mean, and the balancer reported
balance after 20 to 30 s. That build counted 5,000 per transaction and call.

Six groups of 1, each pinned to a core, ran that mix at 5x with ten times the weight of transfers. One round of 3 moves took 1.0 to 1.5 s. The busiest group fell from 1.6 to 1.1 times the mean in two
runs, and the third reported no balance. The figures are p50 / p99 of `transfer` in ms, from alternating runs.

| Case | Without the balancer | With it |
|---|---|---|
| Warm-up of 18 s, which has the moves | 13 / 34, 13 / 36, 14 / 39 | 22 / 76, 13 / 43, 13 / 41 |
| The next 10 s | 12 / 27, 12 / 32, 13 / 87 | 26 / 57, 16 / 254, 13 / 45 |

Every window with moves met the objective. **These runs show no gain, and two are worse.** The one with 254 ms missed the objective, without a move. Other processes shared the pinned cores, and the latencies suggest
that no group was near saturation, but the cause was not established. Only separate hosts can show the gain.

## Why few groups gain nothing

With `beryl_peak.toml` on 4 groups, the busiest has 1.05 to 1.08 times the mean load in two runs, so the balancer moves nothing. The rate of the payments service
grows with the cluster, and is 15 times lower there than on 60 groups.

On [60 groups on separate hosts](leader-streams.md), two rounds took the busiest group from 1.62 to 1.00 times the mean. At 5x, the group of the payments service then executed a block in 4.1 ms
against a mean of 8.4 ms, and had a cycle of 30 ms against 36 ms. It was no longer among the slowest groups. No run without the balancer was made on those hosts.
