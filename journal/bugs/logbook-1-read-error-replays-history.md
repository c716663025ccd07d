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

## Errors that last longer, and restarts

**Cause.** No timeout tells a transient error from a permanent one. The first checkpoint of the replay replaced the pointer and deleted the intact files, so
the replay then had to run to its end. The same happened at once after a restart.

**Fix.** A replay keeps the pointer, those files and the whole log until it reaches the newest certified checkpoint. The replica tries the old checkpoint once
per second, and returns to it. So the outage ends with the errors, however long they last.

**Test.** `a_replay_from_block_1_ends_as_soon_as_the_checkpoint_is_readable_again`, with errors of 10 to 50 s and blocks of 1 s. It replaces the expected failure,
whose 60 blocks took no time: that one could pass only with a timeout between its 10 s and the 15 s of the test of permanent damage.

**Cost.** Such a replay starts again at block 1 after a crash, and needs space for both states. It gives up the old one if the disk is short.
