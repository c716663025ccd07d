# slow-seeds: After slow reads, a group stays at a few tasks per second

**Found by** a model, in the [final checks of version 4](../final-checks-version-4.md#simulator). Seed 11 showed it again when other changes shifted the draws.

- **Symptom:** about one seed in 160 exceeded its timeout, at 3 to 7 tasks per second.
- **Causes:** the limit of the read fuel was a constant that fits only the default `max_block_fuel`, so with a smaller one a single read filled a block. And the meter forgot over 4,096 reads,
  which a throttled group needs minutes for.
- **Fix:** a block always has room for the 32 reads that are in flight at once. Forgetting by time was tried too, and [undone](anvil-4-cached-read-erases-disk-measurement.md).
- **Tests:** `small_block_has_room_for_the_reads_that_are_in_flight_at_once` in `crates/ssc-execution/tests/execution/cold_reads.rs`. `operations_finish_in_time_with_slow_reads` is no longer an expected failure.
  Seeds 0 to 143 pass, the slowest in 74 s. The simulator is unchanged.
- **Second fix:** the measurement covers at most the reads of two full blocks, so a throttled group forgets it within 25 blocks. While reads are few, a job reads 32 entries at pseudorandom offsets each second.
  If they wait less together than one measured read, their mean replaces the measurement. A disk that is still slow thus keeps it, at the cost of one read per second. So does one that has become less than 32 times faster, until
  4,096 reads have passed; its read fuel does not limit a group that reads so little.
- **Its tests:** `full_blocks_of_cached_reads_erase_the_measurement_at_any_block_size` and `measurement_of_an_almost_idle_replica_ends_with_the_slow_disk`. The simulator now repairs the slow disks at the end of
  a seed, and requires a read fuel of 0 after 10 s with two queries per second. Seeds 0 to 199 pass. Without the sample, seed 1006052 still charges 1,299,012.
- **Open:** seeds with slow reads still omit the row workload. With it and both changes, seeds 3000 to 3299 passed, but the slowest took 116 of its 120 s.
  After the second fix, seed 5000278 of 5000200 to 5000499 timed out with the rows; it takes 101 s without them. Its disks stay slow during that wait, so the throttle is due.
- The timeouts of the seeds [5000376](slow-cooldowns-read-fuel-is-multiplied.md) and [5000244](../test-strictness.md#a-new-excuse-of-the-simulator) had other causes.
