# terminal-2: calls that are queued at a forced deletion during a move run on the next service

**Found by** a model, as the tester "terminal". Version 2 has it too.

**Symptom.** A paused service with 30 queued calls moved, and its old group stopped after the handoff. After `delete --force` and a creation, the new service ran 29 of them.

**Cause.** The fix of [known-19](known-19-queued-call-reaches-successor.md) omitted the calls that count as queued and still follow the handoff.

**Fix.** The deletion marks their count, and each is rejected at its arrival, up to a creation. No attempt failed.

**Test.** `forced_deletion_rejects_the_same_calls_in_every_block_of_their_arrival`. Without the fix, all its queued calls run.

**Cost.** One flag in a record of version 3. If a stream repair ends marked calls, as many later calls through the old group can be rejected until the fence of the move is answered.
