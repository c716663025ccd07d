# lead-41: `ssc migrate` removes foreign files whose names start like those of a replica

**Found by** a model, by reading the fix of [lead-31](lead-31-migration-removes-foreign-files.md).

**Symptom.** A file such as `log-1.txt` or `state-notes` moved to the backup, which the replica deletes. An abandoned history took such files along,
each start deleted `spare-*`, and `log-*` or `protocol-*` could give a directory a wrong version.

**Cause.** Each of these steps compared only a prefix.

**Fix.** The module that writes a name parses the whole name, and all steps use those functions.

**Test.** `migration_and_its_cancellation_keep_foreign_files` in `ssc-migration`, and `foreign_files_have_no_version_and_stay_out_of_an_abandoned_history` in `ssc-node`.
Both fail with prefixes.

**Cost.** None. All of `temporary-*` stays reserved, because its labels have no fixed form.
