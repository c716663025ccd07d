# suspects-11: `prune` destroys a backup that the store omits from one listing

**Found by** a model, as the tester "suspects", from recorded-16.

**Symptom.** `prune --keep 14` of two backups deleted the files of the newer one, whose index was missing from the listing.

**Cause.** Each file that no listed index used counted as garbage.

**Fix.** A file is deleted only if a deleted backup names it, or if it is a day older than all `--keep` indices. An unlisted backup that should stay is newer than
the oldest kept one, so its files are either newer too, or shared with that one. The command reports the size of what it keeps.

**Limit.** After a rollback of a group, an unlisted backup can share a table with a deleted one, and with none between them.

**Test.** `prune_keeps_the_files_of_a_backup_whose_index_is_not_listed`.

**Cost.** The files of an interrupted backup stay as long as a backup of that day would, and until the store has `--keep` backups.
