# keys-5: after a correction of the clocks, an outage delays timers by its length

**Status.** It needs a start with wrong clocks, which a [stated assumption](../../docs/time.md#assumption) excludes. Four attempts failed. Version 2 has the bug too. [outage_after_correction_delays_timers.py](../../known-bugs/outage_after_correction_delays_timers.py) is expected to fail.

**Found by** a model, as the tester "keys".

**Symptom.** A group restarted with clocks 1 h ahead, and again with correct ones. It then set a timer of 25 s and was down for 35 s. The timer fired 27 s after the
restart. The delay is at most the lead of timer time, and no timer is lost or early.

**Cause.** While timer time leads, `GroupClock::compute_next` advances it only by served time, so a gap shortens the lead instead. The group sees the same blocks as
after a real outage, a backward step and the correction of that step, where the gap is no elapsed time.

| Attempt | Result |
|---|---|
| Timer time advances by each gap, also while it leads | The timer is as late, because [known-13](known-13-restart-with-clocks-ahead.md) postpones it by that jump |
| The same, without postponement | The timer is on time, but three tests of `clock.rs` find early timers, one of them after a corrected backward step |
| Each gap advances timer time. Each jump records the lead that it kept, and postpones timers only by the lead that was added since | `backward_step_after_an_outage_does_not_advance_timers_by_the_outage_again` finds an early timer |
| The same, only for a gap that is shorter than the lead | `backward_step_that_is_corrected_in_two_parts_fires_no_timer_early` finds an early timer |

**Why it stays.** The blocks of that last test are also those of a wrong start, its correction and two outages, after which the timer is overdue. So no rule is right for both,
and a late timer does less harm than an early one. Firing by block time alone is no option, because a sleep must advance `get_time_ms()` by its duration.
