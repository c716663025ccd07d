# lead-31: `ssc migrate` removes foreign files from a data directory

**Found by** a model, by reading.

**Symptom.** A file such as a key of `--key-file` moved to the backup, which the replica deletes after its first block. `--cancel` deleted the files that were added since.

**Cause.** Each step took all files of the directory for those of the replica.

**Fix.** The steps back up and remove only names that a replica or a migration writes.

**Test.** `migration_and_its_cancellation_keep_foreign_files` in `ssc-migration`.

**Cost.** None.
