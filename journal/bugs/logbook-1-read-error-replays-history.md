# logbook-1: After transient read errors, a member replaces its intact checkpoint and replays its whole history

**Found by** a model, as the tester "logbook".

**Symptom.** For 5 s, 4% of the reads of state files failed on all members, whose logs still had block 1. The group then committed nothing for 14 s after
35 s of load, and for 54 s after 75 s of load. Nothing was lost.

**Cause.** After a repair, `reopen_state` ignored the open error and continued with the empty state. The replay from block 1 started at once, and
`retry_local_checkpoint` acts only at height 0. The replay then published an old checkpoint over the newest one.

**Fix.** After such an error, no block executes until a retry or a sync has opened a checkpoint, or for 8 s. The replay from block 1 remains the last
resort. The conditions for a sync are unchanged.

**Test.** `a_replay_starts_at_block_1_only_if_the_checkpoint_stays_unreadable`.

**Cost.** If the checkpoint of a running member is permanently damaged and its log has block 1, its replay starts 8 s later.

**Limit.** If every retry fails for 8 s, such a member still replays its whole log. The start of a process is unchanged.
In one of three restarts during the errors, one member went back to checkpoint 24 of 871, without an outage of the group.
