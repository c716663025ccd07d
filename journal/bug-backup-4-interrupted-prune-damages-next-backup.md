# backup-4: An interrupted `prune` on a slow S3 store destroys the next backup, which reports success

**Status.** Open. No fix has been tried. [interrupted_prune_damages_next_backup.py](../known-bugs/backup/interrupted_prune_damages_next_backup.py) is expected to fail.

**Found by** a model, as the tester "backup". This is its report; the cause comes from reading the code of that time.

- **Kind:** loss (of a backup), wrong answer. **Promise:** O2 ("Every command can be interrupted and repeated, on a directory or S3"), O1.
- **Steps:** interrupt a `create`, which leaves tables without an index. Run `prune --keep 14`, and send SIGINT while its deletions are in flight. Repeat `create`, then `verify`.
- **Expected:** `create` waits, or copies the files again.
- **Got:** `create` exits with 0 ("copied 3.0 MB" of 30.2 MB); `verify` says "not restorable: ... it is missing".
- **Runs:** 3 of 3. Control (`prune` not interrupted): passes.
- **Cause:** on a signal, `crates/ssc-cli/src/backup/mod.rs:115-121` drops up to 16 open DELETE requests, and `crates/ssc-backup/src/lock.rs:42-44` deletes the lock at once. The store still executes them, after `create` has listed those files as present. The same holds when one deletion fails (`try_collect` in `prune.rs:63`). It needs deletions that are slower than the start of the next `create`.
