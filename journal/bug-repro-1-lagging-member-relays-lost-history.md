# repro-1: In a group of 7, a lagging member relays a lost history, which replaces the new one (faults-1 remains)

**Status.** Open. No fix has been tried. [lagging_member_relays_lost_history.py](../known-bugs/repro/lagging_member_relays_lost_history.py) is expected to fail.

**Found by** a model, as the tester "repro". This is its report; the cause comes from reading the code of that time.

- **Kind:** loss. **Promises:** C24; P1 for the updates after the rollback.
- **Steps:** 0.6 stops when five data directories are copied. The others write 120 MB. Five members restart from the copies and acknowledge
  20 updates. While 0.4 is paused for 3 s, 0.5 returns with the lost blocks, and then 0.6, whose links have a one-way delay of 10 ms.
- **Expected:** 0.5 archives its data, and the 20 updates stay.
- **Got:** All seven members serve the lost history. 20 of 20 updates are gone, there is no archive, and `ssc status` is healthy.
- **Runs:** 2 of 2. Without the delay, 3 runs passed; in the two logs that I read, 0.6 learned the new history before it connected to 0.5.
- **Version 2:** has it too. **Control** (0.6 stays down): passes.
- **Cause:** `ssc-replica/src/replica/forks.rs` checks a connection only when it opens. The tip of 0.6 precedes both histories, so both sides accept
  it. It adopts the higher certificate and passes it on. `is_new_certificate` in `ssc-consensus` compares only heights, so the rule of
  f + 1 witnesses does not apply to a higher and older certificate that arrives on a checked connection.
