# moves-1: an unforced deletion during a move drops queued calls

**Found by** a model, as the tester "moves".

**Symptom.** During a growth, `ssc service delete` succeeded for a paused service with five queued calls. An export and `describe` missed them too.

**Cause.** The queued calls follow the handoff as ordinary stream messages. Until they arrived, the destination saw an empty queue.

**Fix.** Every command that depends on the queue uses `count_queued_calls`, which includes those calls. The source sends their number before the handoff,
and the destination counts it down. The end of the arrival hold clears what a stream repair has left. An upgrade cannot decode such calls, so meanwhile it needs
compatible parameter types.

Refusing these commands during every arrival hold was rejected without a trial: a deletion right after `ssc service move` would fail at random.

**Test.** `commands_see_all_queued_calls_in_every_block_of_a_move` in `ssc-execution` sends the commands in each block of seeded, overlapping moves. Before the fix, the deletion succeeded.

**Cost.** One message variant and one table. A handoff that version 2 sent has no count, so the window remains once for a move that a migration interrupts at that step.
