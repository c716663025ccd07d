# suspects-8, suspects-19, recorded-13: timers fire early after a restart or a move

**Found by** a model review, and reproduced by a model tester on version 4.

## One member restarts during a clock step

**Symptom.** All clocks stepped one day forward, which the group ignored. One member restarted and led, and a timer of 12 hours fired at once.

**Cause.** Voters refused a false mark of a step, but accepted a missing one, and a restarted member has seen no step.

**Fix.** A member that has seen the step refuses unmarked blocks. A restarted one accepts marked blocks while the certified state ignores a step. If no marked block commits, neither side may be a quorum, so the refusal then ends after 10 s.

Keeping the step in execution alone would be simpler. But no restart could then adopt a right step, and a member that restarts before the first marked block would still decide.

**Wrong guess.** The first attempt read the clock of the newest executed block. A replica also executes a block for which it withholds its vote, so a refused block became the evidence for the next one.

**Test.** `group_adopts_a_clock_step_only_after_a_quorum_has_restarted`, and `group_commits_if_neither_those_that_have_seen_a_step_nor_the_others_are_a_quorum` for the timeout.

**Cost.** A view change whenever a restarted member leads during a step. A group pauses for over 10 s if f + 1 to 2f members see a step that the others do not.

## A move

**Symptom.** After a move to a group whose clocks were 30 s ahead, a timer of 45 s fired after 15 s. After a move to a group whose timer time led, an external call ignored its lease and `Retry-After` (suspects-19).

**Cause.** The destination took a difference of the block times for transit time, and did not translate the time from which a call can be leased. The opposite direction had the same mistake: a source that is ahead advances the destination's timer time by up to 15 s, which made the destination's own timers early.

**Fix.** Each wait keeps the delay that remained at the handoff. A difference of over 5 s also shifts the phase of an interval. An advance of the timer time is recorded as a jump, which postpones the earlier timers.

Refusing a destination that is over 15 s ahead would leave 15 s of error, and refuse moves over slow links. The smallest difference among all messages of a move would exclude the transit time, but miss a step just before the handoff.

**Test.** `no_run_is_early_after_a_move_between_groups_whose_clocks_differ` and `lease_lasts_after_a_move_to_a_group_whose_time_is_ahead`.

**Cost.** The pending waits of a moved service are late by the transit time of the handoff, which includes an outage of the destination at that moment. For a moved service, the simulator can no longer assume the phase of an interval, and checks the distances between all runs instead.

The delegation of suspects-8 is no bug: an expired key must not work after virtual machines resume, which looks like a wrong step.
