# moves-3: `get_time_ms()` decreases by 14 s in a move if the destination's clocks step back during the copy

**Status.** Open. No fix has been tried. [service_time_decreases_in_move.py](../known-bugs/moves/service_time_decreases_in_move.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promises:** C27, O15.
- **Steps:** Move 32 MB at 1 MiB/s. After 3 s, step the clocks of the destination back by 35 s.
- **Expected:** The move fails with the service left in place, or the time does not decrease.
- **Got:** The move succeeds. Two consecutive updates return 1799395901481 and 1799395887585.
- **Runs:** 3 of 3. **Control** (no step): passes.
- **Cause:** The lag is checked only for the offer (`moving/destination.rs:153`). Receipts carry no time, and at the handoff
  `advance_timer_time` (`moving/destination.rs:121`, `clock.rs:127`) silently stops at 15 s. The window is the whole copy.
  Known items 5, 16 and 57 are about a start with clocks ahead, and say only that this case is not simulated.
