# The final checks of version 5

All ran on one shared machine with 32 cores, except the benchmark. They were run and judged by a model.

## Promises

| Check | Code | Result |
|---|---|---|
| The record check: 10 histories with faults, full disks, restores and upgrades from version 4 | `7d1b9875`, the last change of the product | No violation. It reports all 142 planted violations |
| Seeds 9100000..9103000 | The same | 2,999 pass. [One](bugs/seed-9102395-joining-member-rejoins.md) has a needless rejoin |
| The soak, for 1,500 s | `f14a853f` | No violation |

## The scripts of earlier bugs

| Scripts | Code | Pass | The others |
|---|---|---|---|
| 129 of version 4 | `7d1b9875` | 124 | suspects-3 is no bug, and suspects-7 and -23 are open. releases-4 and suspects-26 need the command `migrate`. suspects-15 is open too, and passed in this run but not in an earlier one |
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
| The migration tests | Weaker for the released command: only the two of `rolling.rs` run it, and repeat one refusal once. The others use that of version 5, without a repetition. One fixes the thread count ([why](bugs/busy-status-command-finds-no-replica.md)) |
| The expected failure of fuel-refusals | Its replacements allow repetitions, and use only a mock group |
| The transcripts of docs/erasure.md and docs/events.md | Slightly weaker: they accept further lines |
| `replayed_copy_does_not_end_a_relayed_read_whose_first_member_finishes_a_slow_block_later` | It repeats a delayed round. The fault that its reader expected it to miss fails it in 10 of 10 runs |
| Four more of the tests that [raced with delayed threads](bugs/ci-50-tests-race-with-delayed-threads.md), or were replaced | Judged weaker, and then tightened as their reader proposed. Nobody has read those last changes |
| About 27 others | As strict or stricter |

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
