# storage-5: A kill during a state sync deletes everything that the sync has fetched

**Found by** a model, as the tester "storage".

- **Symptom:** a member whose log still started at block 1 was killed after 240 of 345 MB of a sync, and fetched all of it again.
- **Cause:** the restart replayed the old log first. That published an old checkpoint, which deleted the fetched files.
- **Fix:** the file `syncing` names the target, and a start resumes that sync unless the log holds all blocks up to it. Such a log is still
  replayed, because after a restart of all members only a replay may restore that checkpoint. The sync waits for a certificate
  of that or a newer checkpoint, and ends if 2f peers have none.
- **Failed attempt:** without that wait, a member could install a checkpoint that a recovery of its group had abandoned.
- **Test:** `a_restart_resumes_a_state_sync_instead_of_replaying_an_older_log` in `crates/ssc-replica/src/replica/tests/catch_up.rs`. In the script, the member fetches exactly the missing 106 MB.
- **Cost:** one small synced write per checkpoint that a sync follows. An empty `syncing` of an earlier version means what it did.
