# faults-2: copies of indices in a subdirectory make `prune` delete every backup

**Found by** a model, as the tester "faults".

**Symptom.** With copies in `backups/saved/`, `list` showed each backup twice, and `prune --keep 1` deleted both indices.

**Cause.** That of [outside-1](outside-1-backup-counts-a-nested-file.md), whose fix had covered only the reuse of files.

**Fix.** `list_objects`, through which every command lists the store, returns only direct children.

**Test.** `copies_in_subdirectories_of_the_store_count_for_nothing` in `ssc-cli` failed before.

**Cost.** None. No attempt failed.
