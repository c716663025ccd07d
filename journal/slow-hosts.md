# Less load for groups on slow hosts

## Problem

On [a fleet](steal-time.md#on-a-second-fleet), the tail at 5x was in groups whose every quorum had a member with 35 to 65% steal time. At 10x, four groups on the same seven hosts
had 81% of it, mostly with less than 20%. The [balancer](balancer.md) gave all groups the same load, so those saturated first.

## What measures the speed of a group?

| Option | Verdict |
|---|---|
| Busy share, or CPU time | No. A group clocks itself, so it fills idle time with small blocks |
| Execution time per load | No. It includes the fixed time of blocks, so a group looks slower the more load it has lost |
| A timed probe in each replica | Not built. A short probe misses the waits for a core and the disk, and it needs a new field in the reports |
| Steal time alone | It misses the four groups at 10x, and hosts that are shared without a hypervisor |
| **Execution time per block and per load, as two bounds** | Chosen. On equal hosts the bounds include 1 at any load. An estimate changes only while it is outside them, so it survives the loss of load that it causes |
| **Steal time as a further lower bound** | Chosen, by reasoning: it also delays wake-ups, which no execution time includes |

Each figure is the (f + 1)th highest among the members, which with all 3f + 1 reports is the slowest member of the fastest quorum. Replicas already reported all of them.
A group is compared with the median of the others. Slowdowns below 1.15 have no effect, and none counts for more than 3.

## The model

The balancer's seeded model has a self-clocking group with 15 ms of network time and 2 ms of fixed execution per block, and 8% noise. These are assumptions, not fits.
The *ratio* is the highest utilization, divided by that under a perfect placement. Estimates are means at first, and then smoothed over N intervals of 2 s.

| Case | Without speeds | N = 10 | 20 | **30** | 60 |
|---|---|---|---|---|---|
| Up to a quarter of 2 to 60 groups is 1.5 to 2.5 times slower: mean ratio of 24 seeds after 1; 11 minutes | 1.86 | 1.17; 1.10 | 1.20; 1.11 | 1.21; 1.12 | 1.21; 1.14 |
| Speeds of 60 groups drift by 20% within 10 s: ratio; load moved in 10 minutes | 1.66; 2% | 1.65; 21% | 1.66; 7% | 1.67; 4% | 1.67; 2% |
| By 30% within 30 s | 2.22; 2% | 1.98; 60% | 2.02; 35% | 2.09; 23% | 2.17; 13% |
| By 30% within 120 s | 2.21; 2% | 1.66; 42% | 1.78; 27% | 1.84; 21% | 1.97; 14% |

N = 10 was the first guess. It chased drift that it could not catch, and reversed the direction 13 times in two hours for speeds that alternate every 10 s, against the test's limit of 12.
On equal hosts, 24 seeds make exactly the same moves as without speeds.

## Real processes

Both setups have four groups of 1 under `beryl_peak.toml`, and alternate the two balancers on new clusters. They used a build without the steal time. No run had a violation.

| Setup | `transfer` without speeds | With them |
|---|---|---|
| `experiments/slow-hosts` at 6x on an idle machine, beside one other benchmark. Nothing was refused. p50 / p99 in ms | 45 / 459, 37 / 255, 46 / 575 | 43 / 454, 45 / 507, 48 / 424 |
| At 4x without pinning, at a load average of 50 to 65. Signals stop one replica for 6 of every 9 ms. Refused of 3,850, and p50 in ms | 141, 238; 1,287, 877; 949, 556 | 0, 89; 374, 357; 848, 433 |

**The first shows no gain.** The balancer found the slow group, but that refused nothing before either. Its latency is probably the wait for its core, which less load does not shorten.
The second is better in each pair, but equal runs differ by more than that. Its estimates were 1.3 to 1.4 for a replica that has a third of the time. Groups of 1 make many small blocks,
whose fixed time puts the lower bound far below the truth. In the third run nothing moved. Two earlier pairs with pinned cores on the busy machine had one run better and one worse by their refusals,
and in the worse one the balancer named other groups than the one with the busy loops.

## The fleet, and the decision

On [60 groups](fleet-version-4.md#what-does-the-finished-version-4-carry-and-does-it-survive-a-power-loss), the balancers took turns on one cluster. Each settled at 5x or 6x and was then stopped. These are p50 / p99 of `transfer` in ms.

| Placement by | 5x | 10x | Refused at 10x |
|---|---|---|---|
| Load alone | 228 / 433 | 434 / 1,119 | None |
| Load and speed | 244 / 607, 249 / 487, 263 / 499 | 498 / 1,562, 520 / 1,338, 528 / 7,438, 609 / infinite | 0.06%, 0.15%, 0.9%, 1.1% |
| Load alone again | 260 / 625 | 519 / 2,779, 536 / 2,154 | 0.8%, 0.6% |

The figures follow the time more than the placement. The balancer found slowdowns of at most 1.31, and named other groups 45 s later.
Its placement was up to 13 minutes old, and it was stopped during its last round, so the comparison is unkind to it. But no run on real processes shows a gain beyond the noise,
so it is a patch in `experiments/slow-hosts`, and the product balances load alone.

## Limits of the patch

- Refused requests are no load, so a group that is already saturated looks less loaded than it is.
- A service that dominates its group stays there, even on slow hosts.
- A service whose time far exceeds its load makes its group look slow. Its neighbours leave, and in the model it moved up to twice with them.
- A host that becomes slow after the balancer's first minute is followed with a time constant of 60 s. Steal time that lasts for tens of seconds is mostly not followed.
- `ssc cluster rebalance` without `--watch` measures once, and ignores speeds.
