# The final checks of version 5

All ran on one shared machine with 32 cores, except the benchmark. They were run and judged by a model.

## The scripts of earlier bugs

| Scripts | Code | Pass | The others |
|---|---|---|---|
| 130 of version 4, and public-8 and -9 | The last fixes | 125 | suspects-3 is no bug, and suspects-7, -15 and -23 are open. releases-4 and suspects-26 need the command `migrate`. The cluster of access-2 did not start while an audit used its ports; on other ports it passed |
| 163 of earlier versions | `031c2df2` | 144 | 16 [as on version 4](regression-scripts-version-4.md), and backup-4, whose setup no longer occurs. known-27 is open. known-28 did not reach its number of blocks on the loaded host |

## Planted faults

129 of 131 were caught at `c51d9d28`, or there with four repaired patches. A hunk that only inserts applies at any position, so one of those no longer compiled; `scripts/plant-faults --check` now refuses such hunks.

| Fault | Finding | Now |
|---|---|---|
| `reply-before-certificate` | Its patch applied, but no longer compiled | Caught by seed 0 |
| `release-without-trial` | Not caught, because too few trials failed in the 32 seeds of its test | Four times as many fail, and it is caught |

## Changed tests

Models that did not write the changes have read them.

| Test | Verdict |
|---|---|
| The simulator's check of block time; its share of failed trials; `periodic_timer_continues_after_other_timers_have_filled_the_disks` | As strict or stricter |
| `a_shrunk_cluster_grows_rebalances_and_is_restored`; `responses_that_wait_for_a_report_keep_their_leases` | Each had an easier input, which is restored |
| The migration tests | Slightly looser: they repeat one refusal of the released command once |
| `random_items_are_reencoded_with_all_omitted_values` | Weaker: one map has another type, because [the check now refuses it](bugs/quill-2-error-text-hides-default.md) |
| `query_for_a_head_waits_for_its_turn_only_until_the_timeout` | Slightly weaker: it would also pass if the query never reached the queue |

One line of docs/promises.md promises less than in version 4: after an undo, some timers and own calls run on the undone module. A6 now names the forward steps that docs/time.md already had.

## Speed

`experiments/one-host/measure.py`, three alternating runs on a quiet machine. `031c2df2` lacks only the last fixes of timers on full disks, upgrades of services, the worker and the gateway.

| Case | Version 4 | `031c2df2` |
|---|---|---|
| `peer_mix`, highest step within the objective, thousand updates/s | 35, 25, 35 | 25, 25, 25 |
| Its goodput at 55,000, thousand updates/s | 39.2, 37.0, 40.4 | 33.7, 38.6, 34.9 |
| Its p99 there, ms | 1,181, 1,188, 507 | 430, 436, 446 |
| `reads`, p99 in ms | 27, 20, 19 | 24, 21, 19 |
| `4_groups`, p99 in ms | 151, 151, 140 | 149, 144, 158 |
| `one_core`, goodput at 80,000, thousand operations/s | 54.5, 49.7, 56.9 | 45.4, 53.0, 51.5 |
| Its p99 there, ms | 838, 905, 653 | 386, 463, 254 |

One saturated group is slower than in version 4. [The control of overload](overload.md) was measured to cost 5 to 10% of the goodput; no run has shown whether it explains the lower capacity of `peer_mix` too.
