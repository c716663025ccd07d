# seeds-1: a vote that is withheld for a clock step waits for the raised view timeout

**Found by** a model, in seed 6000351 of the simulator on `445667c8`. It cost only time.

**Symptom.** Two of four members restarted with clocks 198 s behind, which were corrected after 178 s. The group committed its next block 70 s after the correction.

**Cause.** No block had committed meanwhile, so the wrong clocks came within 40 s of block time, and the two members took them as their reference. To them, the correction was a forward step.
One of them led and marked its block, and the other two members withheld their votes. The failed views had raised the view timeout to 60 s. Consensus [shortens it](ledger-5-clock-correction-delay.md)
for a time that it refuses itself, but did not learn of this refusal by the replica. The block of the next leader was unmarked, and waited for the intended 10 s.

The refusal dates from `3f001ed5`, after version 4. The first suspects, the moves and the lingering of streams, have no part: the seed has one group.

**Fix.** The replica reports the refusal to consensus, which shortens the view in the same way.

**Test.** `refusal_of_a_clock_step_ends_the_view_despite_a_long_view_timeout` failed without the fix. The seed passes with it, and is unchanged up to the first refusal.

**Cost.** While half of the members refuse, the view changes once per second, for about 10 s.
