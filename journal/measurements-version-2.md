# Measurements of version 2 on one host

`experiments/one-host/measure.py` ran three times each on version 1 (`8abe893`) and version 2 (`895db31`), alternately, on an
otherwise idle 32-core AMD EPYC virtual machine. Both were built with `cargo build --release`, without a profile. No completed
case had a violation or an unanswered operation. Each cell lists the three runs. Rates are in thousands per second, and latencies
in ms. The p50 is that of `set_profile`, and the p99 that of the slowest class other than `post`. A dash means that over 1% were refused.

## `peer_mix`, one group of 7 on 7 cores

The first phase lasts 4 s, and the others 6 s. One view changed, in the third run at 72. A star marks a send lag above 10 ms.

| Version | Offered | Goodput | p99 | Refused, % |
|---|---|---|---|---|
| 1 | 2 | 2.0, with a p50 of 10.0, 9.8, 9.0 | 20, 19, 18 | 0 |
| 1 | 18 | 16.3, 17.0, 16.6 | - | 8, 1, 5 |
| 1 | 24 | 16.9, 19.2, 18.6 | - | 28, 21, 21 |
| 1 | 32 | 16.8, 19.3, 15.7 | - | 48, 39, 51 |
| 1 | 42 | 15.0, 20.6, 15.2 | - | 64, 51, 65 |
| 1 | 56 | 13.7, 21.0, 14.6 | - | 76, 63, 74 |
| 2 | 2 | 2.0, with a p50 of 7.4, 5.9, 7.5 | 14, 11, 14 | 0 |
| 2 | 24 | 23.6, 23.7, 23.4 | 185, 126, 1,308 | 0, 0, 0.9 |
| 2 | 32 | 25.4, 29.0, 29.2 | - | 16, 9, 7 |
| 2 | 42 | 25.9, 36.4, 30.9 | - | 40, 9, 25 |
| 2 | 56 | 24.8\*, 28.8, 27.1\* | - | 56, 49, 52 |
| 2 | 72 | 23.8, 33.0\*, 22.5\* | - | 66, 56, 68 |

## `beryl_peak`, 4 groups of 7 on 28 cores

Each phase lasts 5 s, and 1x is 6,000 operations/s. No view changed.

| Version | Load | Goodput | p99 | Refused, % | p99 of the worst / median second |
|---|---|---|---|---|---|
| 1 | 6x | 35.7, 35.8, 35.8 | 290, 227, 232 | 0 | 200/179, 171/130, 160/133 |
| 1 | 8x | 46.5, 47.6, 47.4 | 1,368, 389, 431 | 0 | 668/557, 252/204, 297/226 |
| 1 | 11x | 63.8\*, 65.1, 64.9 | -, 776, 952 | 2, 0, 0 | -, 532/311, 672/451 |
| 1 | 15x | 63.8\*, 81.5, 77.8 | - | 27, 7, 10 | - |
| 1 | 20x | 64.2\*, 83.6\*, 75.8\* | - | 46, 28, 37 | - |
| 2 | 8x | 47.1, 47.7, 47.7 | 732, 231, 345 | 0 | 500/336, 157/123, 257/145 |
| 2 | 11x | 65.5, 65.4, 65.6 | 1,324, 500, 609 | 0 | 934/606, 399/199, 401/196 |
| 2 | 15x | 86.2, 88.9, 87.6 | 1,642, 767, 892 | 0 | 1,229/889, 498/465, 627/545 |
| 2 | 20x | 98.8\*, 112.4, 107.2 | - | 16, 2, 8 | - |
| 2 | 26x | 99.7\*, 120.1\*, 111.4\* | - | 31, 21, 26 | - |

## Other layouts of `beryl_peak`

| Case | Version 1 | Version 2 |
|---|---|---|
| One group of 4 on 4 cores, 5 s: goodput | 21.3, 27.1, 25.1 of 60 | 28.1, 37.5, 37.9 of 75 |
| The same on 16 cores | 19.0, 22.2, 25.7 of 75 | 56.1, 68.5, 58.7 of 120 |
| 20 groups at 1x, 12 s, one run: p50 / p99 | 79 / 650 | 98 / 900 |

## Targets

Ratios are of medians. The targets ask for runs of 30 s, and these phases are much shorter.

| Target | Result | Verdict |
|---|---|---|
| `peer_mix`: 2.5x the capacity within the objective | Version 1 missed the objective at 18, and version 2 met it at 24 in two runs. The highest goodput rose 1.66x | Not shown, and probably missed |
| 4 groups: 2x the goodput at saturation | 1.43x | Missed |
| 4 groups: 2x the capacity | From about 6x to at most about 8x | Missed |
| Four cores per replica: 3x one core | 1.57x; in version 1, 0.88x | Missed |
| At 70% of capacity, the worst second is at most twice the median one | No phase ran there. `peer_mix` at 24 had 207/158 and 154/113, and refusals in the third run | Not measured |
| Half the median at 2,000 updates/s | 0.76x | Missed |
| 20 groups at 1x within the objective | A p99 of 900 ms, against 650 ms | Missed |
| 60 groups on 105 hosts | See [fleet](../docs/fleet.md) | |
| Commits resume within 300 ms after a leader is paused or cut off | | Not measured here |
| Reads, the viral room, large arguments, large state and recovery are no worse | | Not measured here |

## Wrong guesses

The rates were chosen for a machine about twice as fast, so most phases were past capacity. Set-up, drain and check took 12 to 20 s
per case instead of 4 to 10 s. A limit of 152 s per run, since removed, therefore cut off 20 groups in two of three runs, and the leader
faults, reads and large arguments in all.

## Capacity in runs of 30 s

`measure.py peer_mix beryl low_load 20_groups` ran alternately on release builds. No run had a violation or an unanswered operation.
The virtual CPUs waited for their host for 7, 350 and 11 s in the runs of version 1, and for 114, 54 and 2,997 s in those of version 2,
so the last run mostly measures the host. A capacity is the highest of three bisected rates that met the objective.

| Case | `8abe893` | `cf6377f` | Ratio of medians | Target |
|---|---|---|---|---|
| `peer_mix`, capacity | 13.4, 13.3, 15.5 | 28.1, 28.1, 25.8 | 2.1 | 2.5 |
| At 70% of it, p99 of the worst / median second | 204/59, 137/62, 142/68 | 141/91, 148/108, refusals | | At most 2 |
| Median at 2,000 updates/s | 7.2, 8.2, 7.1 | 5.1, 5.2, 12.7 | 0.72 | 0.5 |
| There, p99 of the worst second | 16, 20, 18 | 87, 87, 209 | | |
| `beryl_peak` on 4 groups, goodput | 77.5, 54.9\*, 80.0 | 110.5, 118.0, 28.7\* | 1.43 | 2 |
| Its capacity | 49.4, 25.4, 44.0 | 51.1, 64.9, none | 1.16 | 2 |
| 20 groups at 1x, p99 | 838, 845, 593 | 393, 434, 964 | 0.52 | 250 ms |

The worst second at low load is a regression. Its cause was not examined.

## Cores, and the other workloads

`measure.py cores reads large_arguments large_state viral_room leader` ran three times on an otherwise idle machine, and the
versions alternated. No run had a violation or an unanswered operation. Rates are in thousands per second.

| `beryl_peak`, 1 group of 4, 30 s, `6090365` without LTO | Goodput |
|---|---|
| One core per replica | 51.0, which was all that was offered; 54.8; 44.5 |
| Four cores per replica | 126.7, 126.5, 111.6 |

The ratio is 2.3 to 2.5, against a target of 3. The other cases last 10 s, or 38 s for the leader faults, with release builds.

| Case | `8abe893` | `c51dce9` |
|---|---|---|
| 100,000 reads/s, p50 / p99 | 15 / 41, 13 / 41, 25 / 58 | 11 / 23, 10 / 42, 23 / 46 |
| `large_arguments`, p50 / p99 | 11 / 96, 14 / 310, 43 / 166 | 10 / 103, 11 / 88, 26 / 132 |
| The same, CPU µs per operation | 2,700, 2,688, 2,940 | 2,832, 2,812, 3,036 |
| `large_state`, goodput | 31.0, 35.7, 28.8 | 47.4, 43.2, 38.8 with a send lag of 15 ms |
| `viral_room`, p50 / p99 | 46 / 75, 52 / 86, 65 / 105 | 52 / 81, 48 / 78, 87 / 151 |
| Commits resume after a leader is killed, ms | 34, 41, 45 | 47, 40, 36 |
| After it is paused | 1,077, 1,049, 1,048 | 220, 219, 246 |
| After it is cut off | 1,053, 1,063, 1,049 | 229, 226, 219 |

Large arguments take 3 to 5% more CPU time. The viral room was slower in two of three pairs, within the drift of the machine.
The times of a restart and of a lost quorum were not compared.
