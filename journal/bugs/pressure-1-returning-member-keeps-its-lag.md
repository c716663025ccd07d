# pressure-1: A replica that returns to a group with full blocks hardly catches up

**Found by** a model, as the tester "pressure".

- **Symptom:** 45 s after an absence of 30 s, the lag was still 647 blocks. A second crash then stopped the group for 30 s.
- **Cause:** the replica replayed at the speed at which its peers executed, and only a trimmed log started a sync.
- **Fix:** it syncs when that is faster, and its peers leave idle time for the rest; see [the decision](../returning-members.md). In the script it serves within 10 s,
  and an update after the second crash takes 0.4 s.
- **Tests:** `crates/ssc-replica/src/replica/tests/returning.rs`, which fails without either half, and the seeded bounds in `sync/idle_time.rs`.
- **Cost:** a third of the throughput of a saturated group during a catch-up, and one new message within a group.
