# backup-8: With a broken stream, `backup create` reports a backup that cannot be restored

**Status.** Open. No fix has been tried. [backup_of_broken_streams_is_not_restorable.py](../known-bugs/backup/backup_of_broken_streams_is_not_restorable.py) is expected to fail.

**Found by** a model, as the tester "backup". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promise:** O1 ("A backup is a consistent, certified cut"). The trigger needs more than f lost disks and the documented recovery.
- **Steps:** `ssc cluster recover --accept-loss-after-height H --accept-broken-streams`, then `backup create` before `ssc stream repair` (a natural moment for one), then `verify`.
- **Expected:** a restorable backup, or a refusal that names the broken stream.
- **Got:** `create` exits with 0 and no warning; `verify` says "the cut is not consistent", and `restore` applies the same check. `prune` does not make that check.
- **Runs:** 3 of 3. Control (repair first): passes.
- **Cause:** `crates/ssc-backup/src/cut.rs:40` takes every slice whose header is not in the window for an older one, also one of a lost block, and `create.rs` never looks at stream faults.
