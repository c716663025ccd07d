# slow-seeds: After slow reads, a group stays at a few tasks per second

**Found by** a model, in the [final checks of version 4](../final-checks-version-4.md#simulator). Seed 11 showed it again when other changes shifted the draws.

- **Symptom:** about one seed in 160 exceeded its timeout, at 3 to 7 tasks per second.
- **Causes:** the limit of the read fuel was a constant that fits only the default `max_block_fuel`, so with a smaller one a single read filled a block. And the meter forgot over 4,096 reads,
  which a throttled group needs minutes for.
- **Fix:** a block always has room for the 32 reads that are in flight at once. A measurement above that of a block approaches it with a half-life of 500 ms.
- **Tests:** `read_fuel_ends_within_ten_seconds_of_fast_reads_at_any_rate` in `crates/ssc-execution/src/resources/disk_meter.rs`. `operations_finish_in_time_with_slow_reads` is no longer an expected failure.
  Seed 11 recovers in 18 s instead of over 120 s. Seeds 2000 to 2199 pass, the slowest in 58 s. The two changes were not measured singly, and the simulator is unchanged.
- **Open:** seeds with slow reads still omit the row workload. With it, seeds 3000 to 3299 passed, but the slowest took 116 of its 120 s.
