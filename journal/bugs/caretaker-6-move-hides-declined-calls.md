# caretaker-6: after a move, an unforced deletion and an export ignore the calls that a third group has deferred

**Found by** a model, as the tester "caretaker".

**Symptom.** A group declined five one-way calls to a paused service, and their source lost its quorum. After the service had moved, a complete export and an
unforced deletion succeeded, and the calls never ran.

**Cause.** The handoff counted only the calls in the scheduler. The record of the declined calls stayed in the previous host, which forwards them later.

**Fix.** The previous host sends a notice for each such name before the handoff, and ends it behind the last forwarded call. A notice counts as a queued call, and
follows further moves. A forced deletion travels back along the notices, so those calls do not reach a later service of that name. See `call_deferral/notices.rs`.

Two alternatives were rejected without a trial. Failing the move would block the remedy for full disks. Delaying the fence of the arrival would hold the calls of all
other groups for the whole outage.

**Tests,** in `ssc-execution`: `declined_call_of_a_third_group_prevents_an_unforced_deletion_after_moves` and
`forced_deletion_discards_the_declined_call_of_a_third_group_after_moves`.

**Cost.** Three message variants and two sections of a table. A repair of the streams between the two hosts discards their notices.
