# caretaker-5: `ssc migrate --cancel` succeeds on a member that has deleted its old files

**Found by** a model, as the tester "caretaker".

**Symptom.** On the host of a syncing member, the command exited with 0 and restored the other replica, although the group had committed a block.

**Cause.** Since [custodian-1](custodian-1-migration-backup-blocks-sync.md), a sync deletes the backup before the log has a certificate. The cancellation checked only the log.

**Fix.** It changes nothing unless each directory of the new version has a backup or is unused.

**Test.** `reports_can_be_copied_and_an_absent_host_fetches_the_state_later` fails without the fix.

**Cost.** A member that had no data and has begun to fetch the migrated state must be emptied before a cancellation. The error says so.
