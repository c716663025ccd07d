# anvil-4: One cached read erases the measurement of a slow disk

**Found by** a model, as the tester "anvil", in the first fix of [slow-seeds](slow-seeds-read-fuel-throttles-group.md). No release has it.

- **Symptom:** a periodic job with uncached reads stalled its group for 5 s at every run, instead of only at the first ones.
- **Cause:** the meter approached the mean of the newest block with a half-life of 500 ms. A cached read of a neighbour says nothing about the disk.
- **Fix:** that half of the fix is undone. The other half suffices for the seeds.
- **Test:** the script passes. `few_cached_reads_do_not_erase_the_measurement` in `crates/ssc-execution/src/resources/disk_meter.rs` states the rule, but cannot run against the undone code, which took the time as an argument.
