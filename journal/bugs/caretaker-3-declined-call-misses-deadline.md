# caretaker-3: a declined call to a paused service is not rejected at its start deadline

**Found by** a model, as the tester "caretaker".

**Symptom.** Behind declined calls to a paused service, a call with a start deadline of 2 s had no response after 30 s.

**Cause.** Only the calls in the scheduler expired. Deferred calls, and the held calls behind them after a move, wait outside it for the whole pause.

**Fix.** The group that keeps such a call indexes its deadline in `call_deadlines.rs`, and rejects it within the fuel for expiries. When the last deferred call to a callee
has expired, the destination requests a status, which ends the deferral. The source cannot end it alone, because further declines may be in transit.
An expired call may be counted as arriving after a move, so the boundary of a forced deletion clears that count.

**Tests,** in `ssc-execution`: `deferred_and_held_calls_are_rejected_at_their_start_deadline`, `expiry_of_all_declined_calls_ends_their_deferral` and
`forced_deletion_rejects_no_later_call_in_place_of_an_expired_arriving_call`. The first two fail without the fix. The third also passes if the boundary
does not clear the count, so no test shows that step.

**Cost.** One table and one message variant. Each such call with a deadline has one key on disk and in memory. A call in a stream, or one that version 2 has held,
is still rejected only after its arrival.
