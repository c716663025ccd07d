# Seed 5000257: the end of an arrival changes a queue only in memory

**Found by** the state check of the simulator, in a run of new seeds on `aa744b3c`. It is a regression of the fix of [suspects-14](suspects-14-outage-blocks-unrelated-commands.md), and was never released.

**Symptom.** After a forced deletion during an arrival, a replica had a queue that a restart did not load. If that queue had calls, a restarted replica could have diverged.

**Cause.** The end of the arrival rejects the queued calls with `Scheduler::take_calls`, which left the status and the storing of the queue to the end of its turn. There is no turn then.

**Fix.** Outside a wave, `take_calls` updates the status, and marks the queue for the end of the block.

**Test.** `end_of_an_arrival_leaves_no_queue_of_a_deleted_service`. The earlier test polled with a creation, which gave the queue a turn.
