# slow-seeds: After slow reads, a group stays at a few tasks per second

**Found by** a model, in the [final checks of version 4](../final-checks-version-4.md#simulator). Seed 11 showed it again when other changes shifted the draws.

- **Symptom:** about one seed in 160 exceeded its timeout, at 3 to 7 tasks per second.
- **Causes:** the limit of the read fuel was a constant that fits only the default `max_block_fuel`, so with a smaller one a single read filled a block. And the meter forgot over 4,096 reads,
  which a throttled group needs minutes for.
- **Fix:** a block always has room for the 32 reads that are in flight at once. Forgetting by time was tried too, and [undone](anvil-4-cached-read-erases-disk-measurement.md).
- **Tests:** `small_block_has_room_for_the_reads_that_are_in_flight_at_once` in `crates/ssc-execution/tests/execution/cold_reads.rs`. `operations_finish_in_time_with_slow_reads` is no longer an expected failure.
  Seeds 0 to 143 pass, the slowest in 74 s. The simulator is unchanged.
- **Open:** the meter still forgets only over 4,096 reads.
- **Open:** seeds with slow reads still omit the row workload. With it and both changes, seeds 3000 to 3299 passed, but the slowest took 116 of its 120 s.
- The timeouts of the seeds [5000376](slow-cooldowns-read-fuel-is-multiplied.md) and [5000244](../test-strictness.md#a-new-excuse-of-the-simulator) had other causes.
