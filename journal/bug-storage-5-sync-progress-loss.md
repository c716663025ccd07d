# storage-5: A kill during a state sync deletes everything that the sync has fetched

**Status.** Open. No fix has been tried. [sync_progress_loss.py](../known-bugs/storage/sync_progress_loss.py) is expected to fail.

**Found by** a model, as the tester "storage". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise. **Promise:** C6 ("keeps its progress ... across a kill").
- **Scope:** the member's log still starts at block 1, and holds at least one checkpoint interval.
- **Steps:** stop a member at 45 MB. Write to 345 MB. Restart it, kill it after it has fetched 240 MB, and restart it.
- **Expected:** it fetches the missing 103 MB. **Got:** it fetched 376 to 402 MB.
- **Runs:** 3 of 3. **Control** (stopped at 130 MB, with a trimmed log): fetches exactly the missing 131 MB, 1 of 1.
- **Cause:** the sync has removed the pointer (ssc-store/src/sync/job.rs:156), so the restart opens at the genesis and replays the old
  log first (`can_replay`, ssc-replica/src/replica/syncing.rs:197). That publishes an old checkpoint, which removes `syncing`
  (ssc-store/src/checkpoint.rs:198) and all fetched files (tree/job.rs:125).
