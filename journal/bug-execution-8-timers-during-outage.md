# execution-8: Blocked calls from a group without quorum limit a healthy, idle group to one timer per block

**Status.** Open. No fix has been tried. [timers_during_outage.py](../known-bugs/execution/timers_during_outage.py) is expected to fail.

**Found by** a model, as the tester "execution". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (delay). **Promises:** P5 ("other groups keep serving"). Low: it needs calls to 16,384 distinct names of one group; they need not exist.
- **Steps:** group 0 sends calls with 10 MB of replies and one-way calls to about 20,000 names of group 1, and loses its quorum before it acknowledges the
  replies. An unrelated service of group 1 sets 10,000 timers without delay.
- **Expected:** they fire within a few blocks, since group 1 has no runnable work.
- **Got:** 619 to 781 fire in 10 s.
- **Runs:** 2 of 2. **Control** (about 10,000 names): passes, 1 of 1.
- **Cause:** `fire_timers` (`crates/ssc-execution/src/waits.rs:64`) takes its limit from `get_active_count()`, which includes the queues whose only lane
  is blocked by `max_unacknowledged_response_bytes`. Those cannot drain until the other group returns.
