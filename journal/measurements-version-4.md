# The one-host runs of version 4

Version 3 (`c0f0bd8`) and version 4 alternated three times on an otherwise idle virtual machine with 32 cores of an AMD EPYC, as `quick` builds and without the
balancer. Each comparison had a new machine, so compare only within a table. No history had a violation. Rates are in thousands per second, latencies p50/p99 in ms.

## The targets

| Case | Target | Result | Why it is missed |
|---|---|---|---|
| p99 of 4 groups at 10x | 0.6 times | **0.45** | |
| Goodput per core of 3 groups | 1.6 times | 1.45 | The [profile is flat](flat-profile.md) |
| CPU time of `one_of_60.toml` | 0.6 times | 0.91 | The group makes about 140 blocks/s, against 130. Each has a fixed cost, and saved time probably becomes more blocks |
| Capacity for `peer_mix.toml` | 1.6 times | 1.0, and 1.2 in goodput | The cores are saturated at 30,000 updates/s. The steps are 20% apart, so they hide a smaller gain |
| Four cores against one | 3 times | 2.1 | The replicas use 11 to 12 of 16 cores. The serial thread was not profiled |
| 60 groups of 7 at 1x on 32 cores | 30,000 updates/s, p99 under 1 s | 5,400 to 8,000, p99 over 30 s | An operation takes 1 to 1.3 ms of CPU time, and there is 0.35 |
| TypeScript client | 0.5 ms per request | 0.42 to 0.54 with 64 at once, 0.8 to 1.1 alone | Met only under load, and not for signed reads |
| A gateway's delivery at 100 events/s | 1 µs | 1.6 | Not profiled here; see [listeners](listeners.md) |
| Its memory per subscriber | 8 KB | **3.3 to 4.2** | |
| 100 subscribers at 20,000 events/s; 100,000 at 50 | No gap, p99 under 500 ms | **9; 246** | |

## The last comparison

`experiments/one-host/measure.py` at `73b52852`. Later commits overlap the reads of the garbage estimate, and restore three copies
of a batch. Latencies are those of the slowest class but `post`, and `*` marks a missed objective.

| Case | Measure | Version 3 | Version 4 |
|---|---|---|---|
| `one_of_60` at 10x | Cores per replica | 0.833, 0.770, 0.778 | 0.710, 0.709, 0.695 |
| | Latency | 116/271\*, 86/211, 88/221 | 67/149, 77/136, 72/138 |
| `peer_mix` | Latency at 2 | 7/11, 6/11, 7/12 | 7/12, 7/13, 6/11 |
| | At 15 | 42/85, 51/105, 45/84 | 42/77, 41/78, 43/80 |
| | At 20 | 72/153, 71/133, 69/124 | 54/146, 43/76, 56/103 |
| | At 25 | 105/182, 106/182, 60/135 | 89/162, 70/140, 73/139 |
| | At 30 | 290/838\*, 245/979\*, 191/751\* | 140/262\*, 137/380\*, 207/1,085\* |
| | Goodput at 35 | 31.6, 30.9, 34.9 | 29.4, 33.1, 31.3 |
| | At 45 | 28.1, 25.3, 34.5 | 32.6, 33.5, 35.4 |
| | At 55 | 29.0, 27.0, 31.2 | 36.1, 28.9, 34.0 |
| `3_groups` | Goodput at 120 | 74.7, 66.1, 65.5 | 98.4, 94.4, 94.0 |
| | At 180 | 78.1, 72.8, 72.2 | 105.8, 105.7, 98.8 |
| | µs per operation | 249, 264, 266 | 176, 178, 190 |
| `4_groups` | Latency | 173/305\*, 177/317\*, 196/345\* | 79/134, 86/142, 85/144 |
| `one_core` | Goodput at 80 | 42.9, 41.9, 33.5 | 54.2, 48.9, 49.4 |
| `four_cores` | Goodput at 180 | 97.7, 94.1, 94.5 | 108.0, 101.8, 97.2 |
| `20_groups` | Latency | | 374/813\*, 225/535\*, 176/279\* |
| `reads` | Latency | | 12/29, 13/66, 12/26 |
| `large_arguments` | Latency | | 16/134, 16/83, 16/93 |
| `viral_room` | Latency | | 52/77, 52/75, 50/83 |
| `leader` | ms after a kill; a pause; a partition | | 25, 23, 24; 228, 225, 240; 234, 230, 234 |
| 100,000 subscribers at 50 events/s | p99; µs per delivery | | 246, 234; 3.11, 3.17 |
| 10,000 at 100 | The same | | 222, 227; 1.58, 1.64 |
| 100 at 20,000 | The same | | 8, 9; 0.15, 0.15 |
| TypeScript, 64 at once | ms per anonymous read; signed read; update | | 0.48, 0.50, 0.42; 0.53, 0.54, 0.52; 0.53, 0.48, 0.48 |

The script now raises the load in steps within one run, so that a comparison takes minutes. Steps of 4 s overstate what a group sustains. Its case `large_state` is gone,
because [cold-reads](../experiments/cold-reads/README.md) models the disk.

## Earlier comparisons

| Commit of version 4 | Case and measure | Version 3 | Version 4 |
|---|---|---|---|
| `1093bda9` | `one_of_60`, cores per replica | 0.869, 0.821, 0.797 | 0.714, 0.724, 0.696 |
| | Its blocks/s | 128, 133, 134 | 139, 136, 149 |
| | `peer_mix`, goodput at 50 | 24.8, 29.7, 25.2 | 38.4, 34.5, 40.3 |
| | At 95 | 23.3, 28.4, 24.2 | 31.7, 23.2, 33.6 |
| | `one_core`, goodput at 80 | 25.9, 41.0, 35.7 | 53.0, 51.9, 52.1 |
| | `four_cores`, goodput at 180 | 89.4, 99.3, 88.9 | 102.1, 92.5, 102.7 |
| | `60_groups`, updates/s | 5.0 (invalid), 8.1, stopped after 100 s | 5.4, 8.0, 7.9 |
| `84b87212` | 4 groups at 10x, `transfer` | 214/443, 176/307, 198/385 | 89/180, 87/151, 91/156 |
| | 3 groups at 40x, µs per operation | 282, 274, 270 | 194, 205, 203 |
| | `peer_mix`, goodput at 40 | 36.6, 37.7, 25.9 | 38.2, 37.2, 36.4 |
| `882dd6c2` | 3 groups at 30x, goodput | 70.8 (invalid), 67.2, 75.2 | 82.7, 83.0, 86.3 |
| | Its µs per operation | 291, 294, 262 | 243, 238, 232 |
| | Its refused transfers, of 21,373 | 9,743, 10,024, 9,021 | 7,729, 7,710, 7,020 |

`882dd6c2` has only the corrections: declared values, the allocator, the authorization hook and the call windows. The load of 40,000 at `84b87212` was too low to show a
gain. Version 3 did not repeat the 17,900 updates/s that `60_groups` had reached on another machine.

## Each feature through each interface

`experiments/features/measure_features.py` ran once at `73b52852`. [Performance](../docs/performance.md#features) has a part of its output, and this table the rest, in ms.
*Rows* is a service with 330,110 rows of two integers, and *blobs* one with 330 values of 310 KB. The small input has 11 rows, or one value of 70 bytes.

| Feature | Large input | Small | Large |
|---|---|---|---|
| Writing rows, through `ssc call` | Rows, in 110 updates | 17 | 2,255 |
| Range removal, likewise | Rows | 18 | 16 |
| Calls, likewise | 230 | 15 | 18 |
| External calls, likewise | 230 of 7 KB, to a Python server | 25 | 259 |
| Ed25519 check, through `ssc query` | 310 KB | 12 | 28 |
| HTTP POST | 310 KB each way | 5 | 17 |
| Scan | Rows; blobs | 69; 125 | 952; 1,933 |
| Export | Rows | 36 | 529 |
| Import | Rows; blobs | 54; 101 | 544; 2,159 |
| Move | Rows | 131 | 2,562 |
| Upgrade | Blobs | 219 | 258 |
| Extract | Blobs | 373 | 559 |

**The worst gap is the scrub of an almost empty cluster: 7.1 s,** where every other feature takes at most 0.7 s. It also took 7.4 s on a busy machine. By the code, it waits for several
checkpoints, which are 1.25 s apart, so this is no bug. Between interfaces, the worst gap is the replay of events: as server-sent events, read by Python, it takes 3.6 times as long as in the Rust client.
The run also found that the scrub printed an escaped line break between the progress of two groups.

## CI

`.ci/run` took 31 minutes at `c0f0bd8`. The suite of `ssc-execution` had two thirds of the Rust tests' CPU time, and a profile of three of its slow tests showed
mostly the validation and compilation of modules. Another test runner was considered, and proved unnecessary: the modules shrank, the three old releases
[build together](old-release-builds.md), and 4 of 27 expected failures remain.

| Run on 32 cores, in a fresh clone | Duration |
|---|---|
| `882dd6c2`, with the old releases in the cache, beside other builds | 7.6 minutes |
| `fec54491`, without that cache, at a load average of 90. Tests failed, so the 2 minutes of the expected failures did not run | 12.3 minutes |
