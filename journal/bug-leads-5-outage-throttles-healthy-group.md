# leads-5: Blocked calls from a group without quorum take 58 to 96% of a healthy group's throughput

**Status.** Open. No fix has been tried. [outage_throttles_healthy_group.py](../known-bugs/leads/outage_throttles_healthy_group.py) is expected to fail.

**Found by** a model, as the tester "leads". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (one group's outage makes another decline most updates). **Promises:** P5/B5.
- **Steps:** 2 groups of 4. Group 0 sends calls with 10 MB of replies and a fan-out to 20,000 names of group 1, and loses its quorum before it acknowledges
  the replies. 900 connections send small updates to other services of group 1.
- **Expected:** group 1 has no runnable backlog, and serves as before.
- **Got:** from 6,415 and 8,648 updates/s to between 953 and 2,667, and 62 to 84% of the requests get 503.
  With 100,000 names: from 11,941 to 806 and 524 updates/s, and 78 to 93% get 503.
  With 100 names: from 16,131 to 5,505 and 10,627.
- **Runs:** 2 of 2, and 1 of 1 with 100,000 names. **Control** (the same outage and fan-out without the large replies): passes, 1 of 1.
- **Cause:** queues whose only lane is blocked by `max_unacknowledged_response_bytes` count as backlogged (`crates/ssc-execution/src/phases.rs:63`). From 64
  of them, admission shrinks its window to the minimum until the other group returns (`crates/ssc-replica/src/admission.rs:244`, `:284`). Each block also gives
  every such queue a turn (`scheduler.rs:494`). Find 8 of "execution" has the same count in `fire_timers`.
