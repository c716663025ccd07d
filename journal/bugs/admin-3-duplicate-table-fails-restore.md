# admin-3: an intact backup with two equal tables does not restore

**Found by** a model, as the tester "admin".

**Symptom.** `verify` and `restore` failed with "cannot rename temporary-DIGEST", for 2 of 27 backups under rewrites of equal content.

**Cause.** Two threads installed the same file through one temporary name.

**Fix.** `list_tables` returns each digest once.

**Test.** `backup_lists_a_table_once_although_two_runs_have_it`.

**Cost.** None.
