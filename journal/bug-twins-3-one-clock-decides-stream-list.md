# twins-3: One follower's wrong clock makes `ssc stream list` report healthy streams as stalled

**Status.** Open. No fix has been tried. [one_clock_decides_stream_list.py](../known-bugs/twins/one_clock_decides_stream_list.py) is expected to fail.

**Found by** a model, as the tester "twins". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer of an operator command (minor). **Promises:** G21, C25.
- **Steps:** 2 groups of 4. The process of 0.2 has a clock offset of +1 h. Send a call from group 0 to group 1, and run `ssc stream list` while it is unacknowledged (250 ms).
- **Expected:** exit code 0. **Got:** exit code 1, `is_stalled: true`, `lag_ms: 3600051`, for a message that is 50 ms old.
- **Runs:** 3 of 3, each with 10 of 10 wrong results. **Control** (offset 0): 2 of 2 pass.
- **Cause:** crates/ssc-cli/src/health.rs:188 takes all stream data from the one member with the median height. At equal heights that is always member n / 2, so one faulty member speaks for its group (:211).
  It computes `lag_ms` from its own clock (crates/ssc-execution/src/executor/monitoring.rs:38, :45).
-
