# seen-7: A wiped member with a slow disk falls further behind, and the status names no rates

**Status.** A [stated limit](../../docs/operations.md#limits-of-availability). The status now names the rates, but such a member cannot serve, so [sync_to_slow_disk.py](../../known-bugs/sync_to_slow_disk.py) is expected to fail.

**Found by** a model, as the tester "repro".

- **Symptom:** under overwrites of 3 MB/s, a wiped member with a disk of 10 MB/s finished its sync, stayed `catching_up` with a growing lag,
  and the status named no rates.
- **Cause:** every member writes the same log, flushes and merges, several times the overwritten bytes. Only a state sync reported rates.
- **Fixed:** a replica whose lag grows over 20 s reports its own rate and that of the group, and `ssc status` names both. The test is
  `a_member_that_falls_further_behind_reports_both_rates` in `crates/ssc-replica/src/replica/tests/catch_up.rs`.
- **Still open:** the script expects the member to serve. It stores 8.0 MB/s, and each member must write 8.8 MB/s. Headers name the hashes of
  the state files, so it cannot write less than its peers. Using its disk more fully would only move the threshold. Below that, it could
  serve only if the group slowed down to the slowest disk, and then one faulty member could throttle all.
- **Measured again:** on a loaded host, the member stored 8.6 MB/s, and each member wrote 10.1 MB/s, which exceeds the disk. The lag then
  grows by only about 5 blocks per second, and not in every window. One run named the rates after 75 s, and another not at its end after 85 s.
