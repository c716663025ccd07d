# custodian-1: the backup of a migration keeps a lagging member in `disk_full`

**Found by** a model, as the tester "custodian".

**Symptom.** A member with 272 MB of rows on a disk of 600 MiB needed a sync after `ssc migrate`. It filled its disk and never served, also after a restart.

**Cause.** The sync deleted the old tables, but their hard links in `version-2/` kept the space. The replica deleted those only after it had applied a
certified block, which needs the finished sync.

**Fix.** The backup is needed only while the migration can be cancelled, which any certificate of the new version ends. So a replica that syncs also
deletes it, once it has verified such a certificate. That of a handover does not count, because it may be from the old version.

**Test.** `reports_can_be_copied_and_an_absent_host_fetches_the_state_later` in `ssc-cli` limits the sync to one byte per second, and times out without the fix.

**Cost.** None. A member that must sync before its group's first certificate still needs room for both states, because the migration can be cancelled until then.
