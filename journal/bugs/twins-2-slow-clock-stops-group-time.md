# twins-2: one slow clock stops the time of its group

**Found by** a model, as the tester "twins".

**Symptom.** With a leader 5.5 s behind, a sleep of 20 ms took 5.5 s, and another group refused calls because no acknowledgement became due.

**Cause.** Voters accept that time, and execution holds its own until the readings reach it. The same followed a leader that was up to 5 s ahead.

**Fix.** A leader continues from the highest prepared time at half of the rate, and schedules its blocks by that time. Voters [accept that](vault-3-failover-after-fast-clock.md).
A clock that is over 11.25 s behind is proposed as it is. Voters refuse a time before a prepared block if it is over 6 s old, also while the view timeout is raised.

**Tests.** `one_wrong_clock_does_not_stop_the_time_of_blocks` and `slow_clock_of_a_leader_stops_the_time_for_at_most_one_view_change` try offsets from -19 s to 6 s.
`group_commits_after_any_backward_step_of_all_clocks` guards the opposite case.

**Cost.** Time runs at half speed for up to 23 s. A leader whose time is refused is replaced after 1 s, like any faulty one. Avoiding both needs an exchange of clock readings.

**Failed attempt.** Leading the own clock by at most 4 s let the time stand for 2 s, and caused vault-3.
