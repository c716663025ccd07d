# custodian-3: a replica deletes every directory `version-*` in its data directory

**Found by** a model, as the tester "custodian".

**Symptom.** An operator's `version-2-keys/` was deleted with its content, and `version-notes.txt` was renamed.

**Cause.** The cleanup after a migration compared only the prefix. The fix of [lead-41](lead-41-foreign-files-with-replica-prefixes.md) had missed it.

**Fix.** It deletes only directories whose whole name is one that `ssc migrate` creates.

**Test.** `migration_backup_has_only_the_directories_that_a_migration_creates` in `ssc-node`, which fails with the prefix.

**Cost.** None.
