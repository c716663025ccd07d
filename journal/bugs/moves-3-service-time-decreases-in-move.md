# moves-3: `get_time_ms()` decreases by 14 s in a move if the destination's clocks step back during the copy

**Found by** a model, as the tester "moves".

**Symptom.** The clocks of the destination stepped back by 35 s during a copy of 32 s. Two consecutive updates then returned times that decreased by 14 s.

**Cause.** Only the offer compared the timer times, and the handoff advances that of the destination by at most 15 s.

**Fix.** A source hands off only within the *conditions* that the destination has confirmed (`moving/conditions.rs`). The destination advances its timer time to
that of the conditions, or refuses if it is over 15 s behind. The source hands off at most 15 s later, and otherwise sends new conditions first. Timer time never
decreases, so the advance at the handoff always suffices, whatever the clocks do afterwards.

Delaying the handoff in the destination was rejected: after a step of a day it would stop the service and the stream for as long.

**Test.** `time_of_a_service_does_not_decrease_if_the_clocks_of_the_destination_step_back_in_any_round` in `ssc-execution`.

**Cost.** One more round trip before the handoff of a batch whose copy takes over 15 s; the service runs meanwhile. A destination that is behind fires its timers
early from the offer on, instead of from the handoff on. There is one new stream message and one new table.
