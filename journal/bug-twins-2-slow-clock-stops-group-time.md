# twins-2: one slow clock stops the time of its group

**Found by** a model, as the tester "twins".

**Symptom.** With a leader 5.5 s behind, a sleep of 20 ms took 5.5 s, and another group refused calls because no acknowledgement became due.

**Cause.** Voters accept that time, and execution holds its own until the readings reach it. The same followed a leader that was up to 5 s ahead.

**Fix.** A leader continues from the highest prepared time at half of the rate, up to 4 s ahead of its own clock, and schedules its blocks by that time. A clock that is over 6.25 s behind is proposed as it is, and refused. The rule of voters is unchanged.

**Test.** `one_wrong_clock_does_not_stop_the_time_of_blocks` tries 35 offsets for a leader and its successor. `group_commits_after_any_backward_step_of_all_clocks` guards the opposite case.

**Cost.** Time can still stand for about 2 s, and for longer while the view timeout is raised, because voters then accept older times.

**Failed attempt.** Leading the own clock at any lag made voters accept a leader that was 8 s behind, and the time stood for 4 s.
