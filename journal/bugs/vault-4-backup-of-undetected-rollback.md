# vault-4: `backup create` reports a backup that does not restore if no group has detected a rollback

**Found by** a model, as the tester "vault".

**Symptom.** Group 1 returned to older disks while a firewall separated it from group 0. `create` exited with 0, and `verify` refused the cut.

**Cause.** The fix of [backup-8](backup-8-backup-of-broken-streams-is-not-restorable.md) asked only what the members had detected, and they detect a rollback only in a slice.

**Fix.** Before and after the cut, `create` carries the certified head of each stream to its destination, which applies the checks of a slice to it. These
compare accumulators too, so they also find a group that has reused the indices of lost messages. An outdated head proves nothing, so load causes no refusal.

**Tests.** `comparison_of_heads_finds_a_rollback_before_any_slice_does`, `comparison_of_outdated_heads_finds_no_rollback` and
`backup_is_refused_if_a_head_proves_a_rollback_that_no_member_reports`. The first fails if the inspection finds nothing, the second if it demands
equal indices, and the third if `create` skips the comparison.

**Cost.** Up to four more certified reads per group and backup, and two new inspections.
