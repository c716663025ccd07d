# known-13: A restart with clocks 48 h ahead for 8 s fires timers early, and leaves service time ahead and moves refused

**Status.** Open. No fix has been tried. [restart_with_clocks_ahead.py](../known-bugs/known/restart_with_clocks_ahead.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promise:** S9, C27.
- **Steps:** Set a timer for 24 h. Restart the group with clocks 48 h ahead, and 8 s later with correct ones.
- **Expected:** The timer is pending, the time is right, and the service can move.
- **Got:** The timer has run; `get_time_ms()` is 48.0 h ahead; the move fails with "its timer time is 172784177 ms behind".
- **Runs:** 2 of 2. **Control** (restarts with correct clocks): passes, 1 of 1.
- **Cause:** clock.rs:76-81: timer time adopts an unconfirmed jump at once, and returns at 1/16; clock.rs:22 for the move.
- **Documented:** docs/time.md:26,40. A group cannot tell this from an outage, so the early timer may be unavoidable.
