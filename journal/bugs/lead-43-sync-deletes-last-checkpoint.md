# lead-43: a sync deletes the last checkpoint from which its target can be restored

**Found by** a model, by reading. It is reproduced in process only: 36 rounds on real processes did not reach it.

**Symptom.** Three of four members restarted before a certified checkpoint was durable, and read errors made them sync to it. The fourth sent
its manifest and no table. On nearly full disks, a member then deleted its older checkpoint.

**Cause.** A sync took a manifest as proof that its target exists. But a checkpoint is certified before it is durable, so only a replay by its signers may restore it.
With a manifest, a sync also never returned to the local checkpoint.

**Fix.** A sync keeps the local checkpoint as long as the log had, at its start, the block of the newest certified checkpoint. That holds for each signer.
If no peer sends a part of some file for 8 s, such a member opens its checkpoint and replays.

**Test.** `a_sync_keeps_a_checkpoint_from_which_only_a_replay_restores_its_target` in `ssc-replica` failed before.

**Cost.** Such a member needs space for the files in which the two checkpoints differ, as its replay would, until its group certifies a later one.

**Limit.** A member whose log ends before the target still deletes its checkpoint before the new one is complete, because it
[has no space for both](annals-1-sync-on-a-nearly-full-disk.md).

**Failed attempt.** Counting only certified blocks failed the test: none counts as certified if the checkpoint is unreadable at the start.
