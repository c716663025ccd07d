# twins-2: One member with a clock 5.5 s behind stops its group's time as leader, and other groups refuse calls to the healthy group

**Status.** Open. No fix has been tried. [slow_clock_stops_group_time.py](../known-bugs/twins/slow_clock_stops_group_time.py) is expected to fail.

**Found by** a model, as the tester "twins". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise. **Promises:** C25 and docs/time.md ("a replica votes for it only if its own clock is within 5 s. So up to f wrong clocks have no effect"). PROMISES.md notes the wider window as X19, but not this effect.
- **Steps:** 2 groups of 4. The process of 1.3 has a clock offset of -5.5 s. Group 0 calls a method of group 1 that sleeps 20 ms, 20 times per second; group 1 also gets plain updates. Drain 1.2, so that 1.3 leads.
- **Expected:** no effect, or 1.3 is replaced within a view timeout.
- **Got:** 1.3 stays leader. Block time stands still for 5.5 s, so a sleep of 20 ms takes 5.5 s. No acknowledgement is due either, so group 0 refuses 49 of about 200 calls with `GroupUnavailable`, while all 8 replicas run.
  It lasts once per takeover. The refusals need a callee group that sends nothing else to the caller's group meanwhile.
- **Runs:** 4 of 4. **Control** (offset 0): 3 of 3 pass.
- **Cause:** crates/ssc-consensus/src/consensus/ordering.rs:260-261 accepts a time that is 5 s plus the view timeout old (6 to 20 s), and never compares it with the parent's.
  crates/ssc-execution/src/clock.rs:71 then holds the time. The acknowledgement delay runs on that time (crates/ssc-messaging/src/streams.rs:153, :283), and the caller's timeout is 3 s.
- , which sets the clock back once that member leads.
