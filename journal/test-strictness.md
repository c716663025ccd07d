# A second reading of fault tests that became less strict

A model that had written none of the first four changes compared each test before and after it.

| Test | What it had lost | Result |
|---|---|---|
| `check_timer_runs` of the simulator | One run per occurrence, for every service that may move. Runs at 100 and 101 ms passed | Restored. A move changes the phase only if its handoff takes over 5 s, so the rule now holds up to the first such gap between runs, and in one other phase behind each gap. `occurrence_may_repeat_in_another_phase_only_after_a_delayed_handoff` has the cases |
| The search for repeated blocks in the end-to-end tests | A replica that logged outside `.ssc/logs` could repeat a block unnoticed, where it had halted before | Restored for every `*.log` file of the test's directory. The tests of `ssc bench` and of the demo have no such search |
| `block_stops_inducting_responses_to_large_invocations` | The bound on the loads for the responses of one block | Restored without the cut that [stalled streams](bugs/anvil-1-fan-outs-stall-stream.md). `block_bounds_the_loads_for_responses_to_large_invocations` counts the decoded slots instead of their charge, and allows none |
| `destination_installs_no_large_handoff_while_its_memtable_is_full` | A deferral at 1.5 MB | As strict for the new bound, which the old one [contradicted](bugs/anvil-2-deferred-handoff-blocks-stream.md): one test fails without it, and one with the old value. Neither has large disks, where the same formula gives 256 MiB |
| `released_version_upgrades_under_load_and_loses_nothing` | No request and no call may fail | Its checks of the results are unchanged: a repeated request is the same signed one, and the indices of each log prove that every call ran once and every refused one never. The [second test](version-5-upgrade.md) allows no failure, with the same kills. Lost is only that no request fails during the handover of a *saturated* group, which version 4 does not offer without one either |

## A new excuse of the simulator

In seed 5000244 of `bd435259`, a group lost its quorum between the handoff of a service and the arrival of its queued calls. Five upgrades of that service then waited, which
[is intended](bugs/suspects-14-outage-blocks-unrelated-commands.md), because an upgrade must check those calls. The check of isolation excused no upgrade, so it timed out.

It now excuses an upgrade only while the group without quorum leaves the poll of a move unanswered that may include that service. With that change, the seed passes on the same commit.
The lead model, which did not write it, has read that change and agrees.

## Changes of earlier rounds, and of the work on speed

The lead model, which wrote none of these, has compared each with its earlier form by reading.

| Test | Verdict |
|---|---|
| `calls_that_a_moved_caller_holds_during_an_outage_…`, over 50 values instead of over 70 | Confirmed. Its subject is the space for the release: every accepted call must run, and the 70 values must fit afterwards. The space during the outage is reserved by design |
| `lost_quorum_shows_in_metrics_status_and_streams` | Confirmed. The metric of the backlog must still be exactly 1, and the ranges only admit grants, whose number depends on the file system |
| ci-42 | Confirmed. The assertion is unchanged, and the reply that a lagging member gave was that of the first run |
| The small population of Beryl, the sleeping invocation on version 2 only, the timeouts and two error messages of the migration | Not restored. They test the migration, which only the released binaries contain, so no change of this code can make them fail or pass |
| The simulator's wait for the correction of the block time | As strict. It adds a condition with the usual timeout before the checks of time resume |
| The counts of cached modules | As strict for the new accounting: they are exact, and the bound for small modules rose from 340 to 700 |
| The history of messages no longer requires that an own argument has no withdrawn member | As strict. Execution no longer applies that check to a timer that an upgrade has checked, and the history still requires that each argument arrives whole |
| A leader with packet loss resigns | Weaker for idle followers: with one or two packets per report, it needs 10% loss instead of 5%. That is the cost of [gimlet-2](bugs/gimlet-2-equal-loss-rotates-leaders.md), whose rule needs a significant difference |
| `slow_disks_extend_the_wait_only_for_few_or_large_requests` | Removed with its mechanism by gimlet-1. Its successor requires that a light flow does not expire |

## Changes since `96d01a47`

A model that wrote none of these has compared each with its form in that commit.

| Test | Verdict |
|---|---|
| The expected failure of logbook-1 | Confirmed. It now allows the replay to start, which no timeout can avoid. But the replay must end within 2 s of the errors, publish no older checkpoint, and serve within 7 s instead of 10 s |
| The five clock tests that hide their offsets | Restored. They covered only members that correct no clock, and no longer the product as it runs. Each now runs in both ways, with the same bounds |
| pressure-2 | Confirmed for the loads: none is allowed, and the test of reports shows that the counter counts. The bound on the charge is lost by design. The invocations now stay suspended, so a response that resumes one is not counted |
| pressure-4 | Weaker by design: it bounds the fuel that a block runs, and not its charge. Its third case shows that a block without the result of the job still runs the query |
| recorded-31 | Confirmed. Its downloads need 8 blocks where the old ones needed 2, and it checks the bodies on real processes |
| `replayed_copy_does_not_end_…` | Weaker by need. A member that is silent for 3 s cannot be told from a paused one, for which a new test requires the opposite result. The assertions are unchanged |
| `no_upgrade_stays_pending_during_a_move` | Stricter, since both refusals are now successes and the withdrawal has a case. Restored the first refusal for a move that cannot be cancelled, as `wait_fails_if_the_destination_of_a_handoff_is_down`. The message for a source that is down has no test |
| `move_of_services_that_write_fast_finishes` | Stricter, but no test was left in which a move fails behind the writes. Restored as `move_fails_and_its_writer_continues_if_no_receipt_arrives` |
| `first_rebuild_refuses_an_encoded_item_…` | Stricter. It also refuses with the confirmation of the defaults, and passes only with that of the size |
| `retries_of_large_calls_…` | Restored. The empty list is exact, and the test again requires `OutcomeWithheld`, once the receipt has expired |
| The simulator's audit | Restored. It waited only for its own reads, in every scenario. Only the check after a timeout now leaves operations unanswered |
| The simulator's other checks | Stricter: rows run under slow reads too, the read fuel is checked in each group, slow services are checked, and a timeout still fails its seed. The worker accepts `MovedLeases` without checking that a move has happened, which only a test of execution covers |
