# seen-4: `prune --keep 14` deletes every file of a store whose `backups/` is absent

**Status.** Open. No fix has been tried. [prune_without_indices.py](../known-bugs/repro/prune_without_indices.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** loss of backups. **Promise:** docs/backup.md, `prune`.
- **Steps:** Create two backups. Move `backups/` away, prune, and move it back. A dangling symbolic link has the same effect.
- **Expected:** No deletion. **Got:** Exit 0, "deleted 0 backups and 3.2 MB". 6 of 6 files are gone, and `verify` fails.
- **Cause:** `prune_backups` (`ssc-backup/src/prune.rs`) takes all files for unused if it lists no index.
