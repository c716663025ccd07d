# Checks beside the fixes of the limits

## The scripts of earlier bugs, on `96d01a47`

That commit has all changes for speed, and none of these fixes. The machine had a load of about 90.

| Scripts | Pass | The others |
|---|---|---|
| 130 of version 4 | 121 | suspects-3 is no bug, and suspects-7, -15 and -23 were open. releases-4 and suspects-26 need the command `migrate`. releases-1 to -3 lacked the test release, and passed with it on `26cb3f41` |
| 165 of earlier versions | 144 | 16 [as on version 4](regression-scripts-version-4.md), and backup-4, whose [setup no longer occurs](bugs/warden-1-silent-member-fails-backups.md). known-27 is open. storage-6 needs a faster host. public-8 and -9 ran with the old SDK by mistake, and passed with the new one on `9d0d7e5c` |

The record check on the same commit found no violation in 25 histories, and caught its 96 planted ones. Three more histories failed by their setup.

## Speed

`experiments/one-host/measure.py`, three alternating runs on a quiet machine. `e4891a4d` has most of the fixes, and still the [slowdown](block-slowdown.md).

| Case | `96d01a47` | `e4891a4d` |
|---|---|---|
| `3_groups`, thousand operations/s | 91.7, 89.0, 86.7 | 93.7, 89.4, 91.9 |
| `4_groups`, p99 in ms | 136, 145, 224 | 148, 184, 175 |
| `one_core`, thousand operations/s | 51.1, 54.9, 33.9 | 44.6, 33.1, 41.9 |
| `large_arguments`, p99 in ms | 90, 90, 146 | 104, 68, 104 |
| `viral_room`, p99 in ms | 119, 83, 88 | 85, 98, 100 |

The ranges overlap. The medians of `one_core` and `4_groups` are 18% and 21% worse, which three runs cannot tell from noise.

Seven more alternating runs of `96d01a47` and `c51d9d28`, which has no slowdown, show no loss. Cells are the median and the range.

| Case | `96d01a47` | `c51d9d28` |
|---|---|---|
| `one_core`, thousand operations/s | 45.7 (41.5 to 56.3) | 51.4 (38.7 to 54.6) |
| `4_groups`, p99 in ms | 140 (117 to 199) | 145 (114 to 169) |
| `4_groups`, µs of CPU time per operation | 293 (292 to 301) | 298 (294 to 302) |

## Failures of `.ci/run`

| Commit | Test | Cause |
|---|---|---|
| `e656f7b9`, at a load of 120 | `released_version_upgrades_under_load_and_loses_nothing` | A replica of version 4 was silent for 5 s during the trial, so the command refused. [Fixed](bugs/ci-trial-refuses-a-silent-replica.md) |
| The same run | `a_shrunk_cluster_grows_rebalances_and_is_restored` | A deployment outlasted the lifetime of 8 s and the retention of 1 s of that test. The replica holds it while a thread with nice 5 compiles the module. Beside 40 busy processes on the same core, that took 14 s and gave the same error. With the default retention, the command sent it again and succeeded after 15 s. The test now lowers the retention after its deployments, and raises the lifetime after its last retirement |
| The same run | "clients with the first keys find every service…" | [Failed route checks](bugs/lead-failed-route-check-waits-too-long.md) used up the timeout of an update |
| `6012b2ef` | `released_version_upgrades_under_load_and_loses_nothing` | The test was wrong. It decoded the last state of version 4 with the types of version 5, which fails for the record of reported costs that the conversion removes. It now skips that one format there, and still decodes it in the upgraded state |

A model that did not write that change has read it, and found it as strict. It also confirmed the adjusted planted faults and the test of slow-cooldowns. It found one gap:
only a run on a slow host converts a state of version 4 that has reported costs. The unit tests of `convert_state` now do that, and take each of its other branches.
