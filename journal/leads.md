# Leads without a fix

A model found these by reading. The confirmed ones are `bugs/lead-*`.

| Lead | State |
|---|---|
| lead-23: `reopen_state` discards `open_error` | Refuted. Unlike at a start, consensus keeps the restored block as its root, so the empty state executes nothing. In `a_restored_checkpoint_that_is_unreadable_after_a_repair_is_not_replaced_by_the_empty_state`, all four members are in that state, certify nothing, and continue once the checkpoint is readable |
| A staged batch remains after a stream repair | Refuted for repairs by version 3: `no_batch_remains_after_a_rollback_during_a_copy_or_a_handoff` rolls either group back, and fails if the repair message discards nothing. By the code, one can remain if the source has applied the repair with version 2 and the destination applies it after the migration. Their next repair discards it |
| The cache of `is_alias` is keyed by the depth and two names, not by the type | Refuted by reading. It is consulted only if the item under the other name equals the stored one, so a shared result loses no data of a struct. The cache of the fallback probes did hide a misread ([lead-33](bugs/lead-33-shared-fallback-probe.md)), and so did [exhausted fuel](bugs/lead-32-exhausted-check-passes.md) |
| `DiskCase::FullSender` with a sender's disk of one or two times `DISK_BYTES` instead of three | In seed 0, an update of the sender fails with `StorageFull` and commits nothing. With two, the deferred calls stop at 0.76 of 4.9 MB, so their share holds. The required space grows further with the updates, probably by their queued arguments before a merge |
| A refused upgrade with many timers stalled a neighbour for 3.8 s, in one run | Not repeated. By reading, the scan ends at its first objection, and one block then decodes the remaining timers |
| A scan of timers during a move, a restart or another upgrade | No violation in about 700 upgrades with 201 kills and 79 moves |
| The search for duplicates, or a scan of timers, reads gigabytes in one block | A neighbour waited up to 1.6 s at 2.5 GB, in single runs on a busy machine |
| A list field that is removed and added again as a set; a scan of timers on a full disk | Not tested |
| A lost device whose refusal awaits may use up the key at a limit, as in known-9 | Not tested |
| A read error in `BlockLog::create` omits the record `InitialState`, which matters only if the pointer is then lost too | Not tested |
| `ssc cluster grow` exited with 1 beside single moves | Seen in 2 of 8 runs; the message was not recorded |
| Audit lines on nearly full disks; route pages after `cluster recover` | Not tested |
| Two of 19 rollouts under faults exited with 1 and asked for a repetition | The cause was not examined |
| Map keys that differ only in an absent and a null field may escape the check for colliding keys | Confirmed and fixed: [shapes-2](bugs/shapes-2-converted-keys-collide.md) |
| On disks of 60 and 84 MB, an invocation that awaits 24 calls in turn failed with `StorageFull` halfway | Seen in 2 of 4 runs. Each suspension counts in full against the [allowance](../docs/disks.md), after which further ones failed. They now [wait](bugs/space-1-started-invocation-fails.md) |
| With a fast clock and a rejected second request, `ssc call` may print only the second reference | Confirmed and [fixed](bugs/relay-12-call-prints-second-reference.md) |
| An export failed with "snapshot has expired" during moves, and `ssc migrate` ran out of space with 130 MiB free | A move ends a snapshot, which the error now says. The other was seen once |
| `ssc sim --seeds 300465` times out with 22 unanswered operations | Confirmed and fixed: [seed-2](bugs/seed-2-lagging-members-cover-stream-links.md) |
| `ssc sim --seeds 302565` refuses a page of an import: "its index is 3; expected 0" | The simulator's client was wrong: [seed-3](bugs/seed-3-simulated-import-continues-after-rejection.md) |
| Since sequel-4, each unpin by the owner of a namespace stores a record for 24 hours, which no limit seems to count | Confirmed and fixed: without its module, that record now needs space for growth (`unpins_of_missing_modules_need_space_for_growth`). An unpin that races with a growth may also miss the new group |
| Correcting a backward clock step of about 50 s may count as a forward step; round trips above 800 ms between groups | Not tested |
| After a power loss of all hosts at 10x, `ssc bench` counted one update of 73 million operations as unanswered | Seen in 1 of 3 runs. The client returned an error other than `Expired` or `Unavailable`, which the history does not record. The report now [names it](bugs/lead-bench-omits-errors.md); not reproduced |
| The heap of a cached module is not counted | Confirmed and fixed: [piston-4](bugs/piston-4-module-heap-is-not-counted.md) |
| Each of 32 disk-bound workers can grow a fork to 32 MiB | Refuted for that size: a worker beyond the cores has 1/32 of `max_block_fuel` per transaction, which pays for 12 MiB, so all together can add 390 MiB while they run. No share counts that. With one thread, reads of 5 ms and 128 clients that grow 64 services by 6 to 31 MiB, the replica's peak rose by at most 111 MiB |
| A large transfer from a member does not end its mark as silent | Confirmed and [fixed](bugs/transfer-does-not-end-silence.md) |
| Skipped queries are missing from the balancer's samples | Only read |
| An imported timer can round `f64` to `f32` | Confirmed and [fixed](bugs/lead-imported-timer-is-rounded.md) |
| `ssc cluster resize` accepts the address of a staying member; `ssc node join` exits during an outage | Confirmed and [fixed](bugs/ledger-1-new-member-cannot-join.md), also for `replace` and `grow` |
| A waiting move names its healthy destination | Confirmed and [fixed](bugs/lead-waiting-move-names-its-destination.md) |
| A scrub ignores `trial/` and `abandoned-N/` | Confirmed and [fixed](bugs/rows-3-scrub-misses-places.md) |
| `remove-worker` and `remove-controller` report success for a mistyped name | Confirmed and [fixed](bugs/courier-8-mistyped-revocation.md): they say that nothing was removed. The exit code stays 0, so that they can be repeated |
| The idle balancer reports a load ratio of 60; `ssc cluster grow` ignores `--base-port` | Confirmed and fixed: [the balancer](bugs/idle-balancer-reports-a-load-ratio.md), [the growth](bugs/growth-ignores-base-port.md) |
| The build command in `experiments/rolling-upgrade/README.md` does not enable the test release | Fixed: it names `-p ssc-execution` |
| A repeated first HTTP query gives status 200 with a cut body | Confirmed and [fixed](bugs/lead-repeated-query-cuts-a-small-body.md) |
| The gateway repeats refusals for fuel 16 times per GET | Confirmed and [fixed](bugs/fuel-refusals-flood-is-repeated.md). At 1,000 expensive GETs/s, 92% got 503 after 2.5 s, and the gateway used 0.6 cores, against 0.07 for GETs that fail at once. A neighbour had no failure, and a p99 of 80 against 47 ms. |
| A route search near its deadline is cached for other operations | Confirmed with mock groups and [fixed](bugs/lead-hurried-route-search-is-reused.md) |
| `prepare_update` in a new client checks no route | Confirmed with mock groups: it signs for a former group that is down, and `submit` fails. The function is synchronous, and sends nothing. The manual now stores requests with `run_update`, which reached the host. `ssc sign` is the same: it serves machines that reach no replica, where a check would only add its timeout. Open as [offline-signing](bugs/offline-signing-needs-the-group.md) |
| A lookup by another device reports an effectless `StorageFull` as withheld | Fixed earlier: [courier-2](bugs/courier-2-lookup-withholds-storage-full.md) |
| A held update starts after its delegation has expired | Fixed earlier: [courier-11](bugs/design-3-held-update-reported-expired.md) |
| A restored cluster reports `Rejected` for a call that the old one has sent | Fixed earlier: [courier-3](bugs/courier-3-restored-call-rejected.md) |
| Many large responses outlast their leases | Confirmed and [fixed](bugs/lead-responses-outlast-their-leases.md) |
| A grant of credit waits behind a long reply | Confirmed and [fixed](bugs/lead-credit-waits-behind-a-reply.md) |
| A status answer waits behind a long reply | Confirmed and [fixed](bugs/lead-status-waits-behind-a-reply.md) |
| The retry queue is not fair between flows | Not reproduced. Beside 400 awaiting updates/s, a light client of the gateway had no failure and waited at most 87 ms during eight moves. By reading, its retries after a fault bypass that queue |
| A stale first entry of the unsent queue starves light flows | Not reproduced. After 10 s at 40 KB/s per member beside an uploader, a light client recovered within 5 s |
| A shared grant request uses the flow of its first subscriber | True, but no effect was reproduced. Beside an address with 90 MB/s of requests and the same subscription, none of 600 failed, and the latency was that of the control. The heavy address had no subscription refused either |
| `WaitLog` counts verification as waiting | Confirmed and [fixed](bugs/lead-verification-counts-as-withholding.md) |
| Slow readers are each charged for a shared chunk | Confirmed, and [open](bugs/slow-readers-are-charged-separately.md) |
| A member that was absent before a restart of all members gets no idle time | Confirmed and [fixed](bugs/lead-absence-before-restart-earns-no-idle-time.md) |
| A drain took 63.7 s beside a slow member, perhaps because one that defers its verification does not count as a voter | That cause was not seen. In a saturated group of 4, six drains took 0.4 to 1.9 s beside a member whose reads took up to 10% longer, at lags of up to 6 blocks. With 20 or 50%, all six waited until their timeout, and named its phase `catching_up` or `syncing`. That is intended: without the drained member, the group would [stall for that lag](paused-members.md#what-stands-in-the-way) |
| `--unchecked-field FIELD.Encoded` also skips the check that large items stay writable | No longer so: that check has the path `FIELD.Encoded.size`. `first_rebuild_refuses_an_encoded_item_that_no_update_can_rewrite` passes the first option, and is refused |
| `load_withdrawn_schemas` follows the module IDs in formats that version 4 has imported | No longer so: it reads the history through the [one function](bugs/lead-imported-history-stops-group.md) that drops them. No export has such an ID |
| A service that version 4 has imported has no argument checks after the upgrade | Confirmed and [fixed](bugs/reamer-6-import-into-version-4-loses-checks.md) |
| `unchecked_methods` applies the joined history to later own calls | No longer so, by reading: only a timer with the [mark in its record](bugs/reamer-3-later-timer-takes-imported-mark.md) is checked against it |
| A group that is added during a long call fence has stale routes, so its first valid calls are forwarded and rejected | Refuted for an outage: the first move to that group waits for the same unavailable group, in `group_that_is_added_during_a_fence_hosts_no_caller_until_the_unavailable_group_returns`. By reading, it holds while a fence waits for the upgrade of a group of version 4. Such a call does not run, and a forwarded call cannot show that it is new |
| `scan_timers` has one step budget, so very many timers can all count as withdrawn, and refuse a complete export | Holds by reading, and is unchanged: that budget bounds one block. It needs an undone module with suspended invocations |
| A hidden `Encoded<T>` that omitted a default passes if it is declared again as an omitted `Option` | Confirmed, and an [expected failure](bugs/flint-5-omitted-default-changes.md): only the deployed module re-encodes, and it lacks that type. A refusal would also stop each release after an undo whose type omits a `None` |
| Signed queries through a gateway end as "already answered" in runs with faults | The cost of [relay-7](bugs/relay-7-signed-query-waits-for-paused-member.md), and no new bug. With 12 kills and 12 pauses of single members, 11 of 43,857 did. Each was sent at most 20 ms before a fault, and none during a stall or a return. A gateway cannot sign again; the clients do |
| `ssc service move` says that it needs an answer of a group that only lags | The source cannot tell a lag from an outage, so the message names both |
| The TypeScript client reports a timeout of a negative duration | It reports 0 ms if the deadline has passed before the attempt |
| A queued request of a backup counts as new work if `max_request_lifetime_ms` is raised before it runs | Confirmed and [fixed](bugs/caliper-2-raised-lifetime-rejects-sent-calls.md) |
| An upgrade of a backup whose drain ends in the restored cluster may take the lineage of another task of that block | Refuted for an unrelated task: each step of the command sets its own lineage. Confirmed for a repeated command, and [fixed](bugs/lead-repeated-upgrade-rejects-sent-call.md) |
| Both replicas of one host did not listen 60 s after a restore | Seen once in over 50 restores, whose logs were lost |
| When one member returns while another fails, a saturated group resumes only after 6 to 9 s | It is paused-members, and no new bug: [the stall is the returning member's replay](returning-members.md#a-return-while-another-member-fails), typically 1 to 4 s against 0.1 s in the control. The tester's figure also contained the latency of its probes under overload |
| A gateway opens new connections at 1 Mbit/s beside a large reply and three uploads | With the fix of the status timeout, 1 or 2 per round remained, and all requests succeeded. The cause was not examined |
| A lost renewal of a worker is not repeated | Only read, and left. The client repeats it for at least 10 s, after which the next one is due with the default lease of 13 s. With a `timeout_ms` above 19,000, an outage can end a lease early, and the server then gets the call again with the same key |
| `checkRoute` of TypeScript ignores a failure at an earlier hop, and a `Retry-After` | Only read, and left. A probe of that hop's group follows the failure, so it matters only if that group is down too. Either delays the next check by up to a quarter of the timeout. Checking every 2 s after a `Retry-After` would multiply the route requests in each outage of a cluster with one group |
| `ssc node replace` accepts a port with a leading zero beside the same one, and the address of a member whose replacement can still be cancelled | Seen in dry runs, and left |
| `ssc registry submit` does not repeat the check of grants | Confirmed, and [fixed](bugs/caliper-3-submitted-proposal-revokes-grants.md) |
| One block releases all calls that other groups send to arriving services | Confirmed and [fixed](bugs/lead-arrival-releases-all-calls.md) |
| `discard_imports` collects all staged imports | Confirmed and [fixed](bugs/lead-discarded-imports-exceed-memory.md) |
| `scan_timers` reads all timers of a service in one block | Its memory is bounded, by reading: the scan decodes one timer at a time, and an export keeps a method name of at most 64 bytes and a hash per timer, which is about 10 MiB at `max_service_timer_count`. Its time grows with the size of the timers |
| The size classes of a worker's reports may fail more calls on a lossy link | With an MTU of 9,000 and a buffer of 11 packets, calls failed in 2 of 4 runs, and in none before that change. At an MTU of 1,500, none did worse |
| A service of a restored cluster that repeats an immediate `Failed` in a loop appears to spin | Its cost was not measured |
| The cursor of the erasure may keep the name of a deleted service for one more step; `DeferredResume` and `CallFence` may keep it while another group is down | Only read |
| `MAX_HANDOFF_BYTES` omits formats, schemas and notices; each rollback reads all held calls and unacknowledged segments | Only read |
| `ssc cluster upgrade` restarts all members, so it probably adopts an ignored step of the clocks | Only read |
| No probe succeeded for 45 s after one member returned and another was killed | Seen once, at a load average of 160 |
| A new group did not serve within 60 s | Seen once, without logs; 414 further starts took at most 0.3 s |
