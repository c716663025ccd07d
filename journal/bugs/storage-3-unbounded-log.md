# storage-3: The log of a member with a slow disk grows without bound, until the member is stuck in `disk_full`

**Found by** a model, as the tester "storage".

- **Symptom:** under writes of 10 MB/s, the log of a member with a disk of 24 MB/s reached 1 GB after 110 s, and could fill the disk.
- **Cause:** a replica logged the batches of every proposal, also while it lagged or synced. Only execution allows a trim.
- **Fix:** it stores no uncertified block while its state is closed, or while the certified blocks that it has yet to execute have more
  than `flush_log_bytes`. It fetches those batches when execution reaches them. [known-28](known-28-stalled-disk-grows-log-buffer.md)
  bounds the other records. Nothing is trimmed earlier than before, so a replay after a restart of all members has all that it had.
- **Test:** `a_member_that_cannot_execute_logs_a_bounded_size_of_batches` in `crates/ssc-replica/src/replica/tests/catch_up.rs`. In the script, the log stays at 121 MiB.
- **Cost:** such a replica does not vote. It could not have signed those blocks, so no certificate waits for that.
