# backup-11: a returning host keeps a cancelled migration

Found by a model, as the tester "backup". A host missed a `--cancel` and a second migration. After its return, `ssc migrate --without`
printed "unchanged" for its member, which never caught up.

**Cause.** `--without` ignored a converted member. Its peers did not see the fork either, because no log holds a migration block.

**Fix.** `--without` resets every member that still has its backup, which it deletes with its first certified block; see
[backup-3](backup-3-migration-splits-a-group.md). If the member starts without that command, its peers compare its tip with the
parent digest of their next block. It then archives its files and syncs.

**Tests.** In `migration::lost_host`, `group_that_started_on_two_migration_blocks_can_cancel_and_repeat` and
`member_that_starts_on_a_cancelled_migration_fetches_the_state`.

**Cost.** An excluded member syncs even if its conversion was that of its group. It reuses its old tables.
