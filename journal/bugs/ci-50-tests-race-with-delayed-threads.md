# ci-50: tests failed if one thread was late

**Found by** a model, in a search for tests that fail only now and then. All causes are in the tests.

**Method.** Each test ran as a process of its own, on 32 cores at a load average of 50 to 250. Load alone showed no failure, so the runs added delays.
A preloaded library made the delays of single threads, in `clock_gettime`, `send`, `write` and `fdatasync`.

| Delay | Suites | Runs of single tests | Failures |
|---|---|---|---|
| None | `ssc-cli` | 629 | 0, and 2 from the permissions of the runner's directory |
| Single threads, up to 0.4 or 1.2 s | `ssc-cli` | 1,649 | 5 |
| One or two processes, up to 2 s | `ssc-cli` | 867 | 1 |
| The log thread, 0.5 s | `ssc-cli`, `ssc-cluster` | 618 | 5 |
| The whole process, up to 1 s | Client, worker, transport, gateway, node, cluster | 5,331 | 11 |
| Single threads, up to 0.4 s | The same | 10,559 | 8 |
| Single threads, up to 30 ms | Execution, replica, store, runtime, messaging | 2,148 | 0 |
| None | Tests with unseeded inputs | 7,200 | 0 |
| None, or single threads up to 0.4 s | Files of the TypeScript tests | 241 | 0 |

The scripts of the known bugs failed as expected in 3 runs each, and that of keel-2 in 40 more.

| Test | Cause | Change | Failures before; after |
|---|---|---|---|
| `the_erasure_page_works_as_written` | The page takes about 9 s, and a scrub prints its progress after 10 s | The page allows those lines | 1 of 3; 0 of 20 |
| `gateway_and_subscription_of_the_previous_version_lose_nothing` | On a *fast* host, its loop exceeds 200 requests/s and gets status 429 | `--rate-limit=0` | 1 of 13; 0 of 8 |
| `a_forced_member_that_fetches_old_blocks_…` | After a view change, the survivor proves a forgotten vote, so the forced member rightly recovers again | Only then, it is forced again | With a view change 6 of 6; 0 of 24 |
| `a_group_is_retired_despite_crashes_in_each_phase` | The command ends before a replica has written its line | Only a failed command ends the wait | 2 of 2; 0 of 8 |
| `a_replica_that_exits_is_restarted_…` | It read the log without a wait | It waits | 2 of 2; 0 of 8 |
| `diverged_replica_halts_and_keeps_reporting_it` | The same | It waits | 1 of 3; 0 of 28 |
| `gateways_without_a_connection_…` | A line was missing. A replica waits only 1 s for its log before `exec` | The next binary writes a file | 2 of 3; 0 of 80 |
| `replayed_copy_…_finishes_a_slow_block_later` | A late copy took the delay of the next round. The mock also had a margin of only 150 ms | Each round has its own group. Three must complete, and any other must have lasted for both timeouts | 4 of 39; 0 of 400 |
| `replayed_copy_ends_a_relayed_read_whose_first_member_is_silent` | By reading: after an early keep-alive, that member got a copy and answered it, so it never was silent | It stalls all requests | 1 of 239; 0 of 212 |
| `update_for_a_stopped_group_is_not_signed_again_…` | A route probe that the client had abandoned took the only `Moved` | All requests get it until the update has ended | 1 of 38; 0 of 212 |
| `module_is_uploaded_again_…` | The route check of a slow first query took a scripted outcome | That query makes no check | 6 of 150; 0 of 300 |
| `overload_causes_no_route_check_…` | The checks ended before the other thread had sent their probes. A retry took the decline | One thread, and no retry | 54 of 1,000; 0 of 400 |
| `update_follows_a_certified_route_through_eight_silent_groups_…` | A delay of 0.6 s exhausted a hop | 7 hops (now 8) in 8 s instead of 6 in 3 s. The delays keep their share of the timeout | 10 of 39; 0 of 212 |
| `search_for_a_successor_asks_the_group_itself_first` | The first dial took longer than the 250 ms after which the others are asked | They must not be asked before those 250 ms | 1 of 39; 0 of 212 |

Found by reading, without a failure:

- `group_redirects_only_the_names_that_lead_to_it` and `subscription_uses_the_learned_route_…` also had only one `Moved`.
- In `responses_that_wait_for_a_report_keep_their_leases`, the first report lasted until its retry after 8.5 s, and from 10 s on no lease is renewed. The mock now answers it after the intended 6.5 s.
- The events page gave `curl` 2 s. It now reads three lines.
- The script of suspects-7 used a port beyond its ten.

**Strictness.** Tests of the client, the gateway and the worker failed on 9 planted faults: no hold of `Replayed`, a silent member that counts as live, unlimited delays of hops, one
deadline for all hops, no learned route, no failed group, group 0 first, no renewal, and renewals beyond half of the time. That of the slow block did so before it got a group per round.
The end-to-end tests, `module_is_uploaded_again_…` and `subscription_uses_the_learned_route_…` got no planted fault.

**Wrong guess.** The first replacement of the slow-block test covered only its margin, and failed 9 of 190 runs. Its new message showed the late copy.

**Unchanged.** `kills_at_the_handover_and_in_the_next_binary_fail_no_request` got 11 refusals in 1 of 3 runs with paused processes. It kills one member of four itself,
so a pause of a second one takes the quorum.

`upgrade_cancels_a_move_whose_destination_is_down` never failed, but took 160 to 400 s instead of 20 s in 4 of 14 runs, and two more were stopped after 170 and 290 s. By reading: if the destination has acknowledged
all parts before its kill, the move at 1 KiB/s counts as stalled only after its next part. The command waits for 600 s.

**Second reading.** Another model judged some of these tests, and two others, weaker or risky. These runs had a load average of 15 to 35, and no added delays.

| Test | Weakness | Change | Passed runs | Planted fault |
|---|---|---|---|---|
| `scrub_waits_for_a_joining_member` | A status is null after a timeout | It checks the first one that is not null | 56 of 56 | None |
| `a_forced_member_that_fetches_old_blocks_…` | It forced again without evidence, and the proof could follow its check | The asserted report selects that case, and the log must show the second recovery | 100 of 100, and 40 of 40 with a view change, which all forced again | None |
| `update_follows_a_certified_route_through_eight_silent_groups_…` | With only the 1 s delay unlimited, 7 hops could fit into 8 s | 8 hops, which take 3.3 s | 160 of 160 | That delay: 5 of 5 fail |
| `all_clients_share_the_registry_history_of_the_lease_client` | No test covered the upload clients ([tang-1](tang-1-upload-client-keeps-old-registry.md)) | New, without a connection | 200 of 200 | Separate upload clients: it fails |
| `replayed_copy_…_finishes_a_slow_block_later` | Its repeats might hide a discarded late reply | None | 20 of 20 | That fault: 10 of 10 fail, and none of 1,320 rounds completes |
| `search_for_a_successor_asks_the_group_itself_first` | The hedge alone satisfied it | It polls the search once | 500 of 500 | Only the hedge asks: 2 of 2 fail |
