# known-28: The log buffer of a replica with a stalled disk grows past its bound

**Found by** a model, as the tester "known".

- **Symptom:** while `fdatasync` of one member was blocked, its log buffer grew past 16 MiB, by 408 bytes per block of the group.
- **Cause:** the bound applied only to batches. Certified blocks and certificates were always appended.
- **Fix:** consensus commits at most `max_unapplied_block_count` (4,096) blocks ahead of execution, which a full buffer stops. It treats
  later blocks like missing ones, and the replica fetches them afterwards. That equals a delay of messages, so no rule of the model changes.
  The simulator draws limits of 2, 16 and 4,096.
- **Test:** `a_stalled_disk_bounds_the_certified_blocks_in_the_log_buffer` in `crates/ssc-replica/src/replica/tests/catch_up.rs`.
- **Cost:** a replica that lags further fetches blocks that it has already received once.
