# twins-2: one slow clock stops the time of its group

**Found by** a model, as the tester "twins".

**Symptom.** With a leader 5.5 s behind, a sleep of 20 ms took 5.5 s, and another group refused calls because no acknowledgement became due.

**Cause.** Voters accept that time, and execution holds its own until the readings reach it. The same followed a leader that was up to 5 s ahead.

**Fix.** A leader continues from the highest prepared time at half of the rate, and schedules its blocks by that time. Voters [accept that](vault-3-failover-after-fast-clock.md).
A clock that is over 11.25 s behind is proposed as it is. Voters refuse a time before a prepared block if it is over 6 s old, also while the view timeout is raised.

**Tests.** `one_wrong_clock_does_not_stop_the_time_of_blocks` and `slow_clock_of_a_leader_stops_the_time_for_at_most_one_view_change` try offsets from -19 s to 6 s.
`group_commits_after_any_backward_step_of_all_clocks` guards the opposite case.

**The half speed.** With that alone, time ran at half speed for up to 23 s, or a refused leader was replaced after 1 s. Members now measure the clocks of their
peers by a request and a response, at each connection, after an own step, and every 60 s under load. A member shifts its clock by the least amount that puts no
quorum provably on one side, so no delay moves a right clock. Beyond 20 s a leader resigns instead, which takes no timeout.

**Its tests.** `one_wrong_clock_does_not_slow_the_time_of_blocks`, formerly an expected failure, tries offsets of up to an hour: each block takes under 50 ms and has the
right time. `peer_clocks.rs` has the bound for false responses. The tests of the continuation now hide the offsets, as a faulty leader can.

**Cost.** Two messages in version 5. After a step of its clock, a leader waits for one round trip. Half speed remains after a faulty leader, and after a backward step of a quorum.

**Rejected by reasoning.** A continuation at 15/16 of the rate keeps the lead of a fast leader eight times as long, and a restarted voter refuses it meanwhile. A resignation for any
error lets f liars depose every leader whose clock is not the median. One-way timestamps make a paused member take its peers for late.

**Failed attempt.** Leading the own clock by at most 4 s let the time stand for 2 s, and caused vault-3.
