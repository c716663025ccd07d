# Suspected bugs of version 2

A model listed what the journal of version 2 admitted or suspected. This is the result for each subject. [Leads](leads.md) has the later suspicions.

## Reproduced

| Subject | Bugs |
|---|---|
| Timers beyond the sample of an upgrade check | [known-3](bugs/known-3-timer-beyond-the-sample.md), [known-20](bugs/known-20-suspended-invocation-loses-timer.md), [lead-34](bugs/lead-34-stricter-validation-beyond-budget.md) |
| Ambiguous variants, and unchecked values of calls | [known-26](bugs/known-26-nested-variants.md), [known-5](bugs/known-5-unchecked-send.md), [known-6](bugs/known-6-rejected-variant-field.md) |
| A backup that reuses a damaged file | [known-7](bugs/known-7-backup-reuses-a-damaged-file.md) |
| Clocks that were ahead | [known-13](bugs/known-13-restart-with-clocks-ahead.md), [known-2](bugs/known-2-false-fork-after-clock-correction.md) |
| Refused and admitted devices | [known-8](bugs/known-8-lost-device-gets-its-reply.md), [known-9](bugs/known-9-recorded-refusal-uses-up-a-key.md), [known-10](bugs/known-10-admitted-device-gets-failed.md), [devices-6](bugs/devices-6-device-list-discloses-reply.md), [known-15](bugs/known-15-lookup-outside-the-scope.md) |
| Unbounded responses, and calls that a full disk drops | [known-1](bugs/known-1-untaken-responses.md), [known-25](bugs/known-25-sealed-calls.md), [known-18](bugs/known-18-calls-to-a-paused-service.md) |
| Services that slow their group | [known-21](bugs/known-21-module-cycle-delays-neighbour.md), [known-27](bugs/known-27-pointer-chase-delays-neighbour.md) |
| A group that never started | [known-14](bugs/known-14-unstarted-group-blocks-backups.md) |
| Slow, unreadable and stalled disks | [seen-7](bugs/seen-7-sync-to-slow-disk.md), [known-23](bugs/known-23-unreadable-log-sector.md), [known-28](bugs/known-28-stalled-disk-grows-log-buffer.md) |
| Event indices and stored updates after a restore | [known-22](bugs/known-22-restore-reuses-event-indices.md), [wires-6](bugs/wires-6-invalid-after-restore.md) |
| Keys and timers of a deleted service | [known-11](bugs/known-11-keyed-payment-repeats-after-deletion.md), [known-17](bugs/known-17-timers-of-a-deleted-service.md) |
| A log that any caller overwrites | [wires-3](bugs/wires-3-stranger-overwrites-log.md) |
| Drains that miss each other | [operations-4](bugs/operations-4-overlapping-drains.md) |
| Old disks that vote | [j33](bugs/j33-old-epoch-directory-votes.md), [j34](bugs/j34-late-proof-ignored.md), [j35](bugs/j35-restored-permit.md) |
| A repair that drops a handoff | [tools-1](bugs/tools-1-repair-drops-handoff.md) |
| A member with lost blocks in a restored group | [faults-1](bugs/faults-1-lost-history-replaces-the-new-one.md), [repro-1](bugs/repro-1-lagging-member-relays-lost-history.md) |
| Moves with a large handoff or keys of version 1 | [seen-2](bugs/seen-2-growth-exceeds-handoff-limit.md), [seen-1](bugs/seen-1-version-1-keys-block-moves.md) |
| A transfer of Beryl to a missing profile | [known-24](bugs/known-24-beryl-transfer-stays-unsettled.md) |
| Unread replies, tuple bindings and half-closed clients | [connectors-15](bugs/connectors-15-unread-replies-fill-gateway.md), [connectors-19](bugs/connectors-19-bindings-misdescribe-tuples.md), [connectors-20](bugs/connectors-20-half-closed-client.md) |

## Tried, without a broken promise

| Subject | Result |
|---|---|
| Healthy groups refuse operations while a third of the groups is down | [Not reproduced](measurements-version-3.md#a-third-of-the-groups-without-quorum) with 30 groups |
| A slow leak | Not seen in a [soak](measurements-version-3.md#soak) of 30 minutes |
| New accounts fill a service's share of idempotency keys | Reproduced. Keyed updates are then refused, as the documented capacity rule says |
| After a restore, a retry without a key runs twice, and a timer fires in both clusters | Reproduced, as [documented](../docs/backup.md). A retry with a key runs once |
| Traces cost no fuel | Reproduced. 1,139 traces in 3 s raised the median latency of updates from 7 to 17 ms; plain queries raised it to 11 ms |
| A signed query that was refused as overloaded is answered later | Reproduced. It is answered once, and then refused as a replay |
| An old key file votes in later epochs | Reproduced, as documented. A replacement of the member ends it |
| A store hides its newest backup | Reproduced. `verify` accepts the older one, and `prune` deletes the files of the hidden one |

## Not tried

- Compilation without a limit of time or memory.
- Unexplained full disks and view changes in the fleet runs, and the estimate of the log's reserve.
- Nonces after a resumed snapshot of a virtual machine, and replayed proofs of key generation.
- What faulty members can delay or block: a slow leader or puller, a silent next member, a false `Trimmed` and a stale batch of key generation.
- What a group with more than f faults can make others store, two registry updates of one version, and two chains of handovers.
- The address of a member whose cancelled replacement hands over anyway. [repro-2](bugs/repro-2-cancellation-stops-both-members.md) is a related race.
- Transient refusals after a stream repair or a migration.
- Seed 12805 of the simulator of version 2, which draws another scenario now.
- Most of the fault tests that were loosened before version 2. [ci-4](bugs/ci-4-checks-that-pass-without-checking.md) and the [review](review-version-3.md) name those that were examined.
