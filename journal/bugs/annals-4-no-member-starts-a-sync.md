# annals-4: if every running member lacks another table, none starts a sync

**Found by** a model, as the tester "annals". Version 2 has it too.

**Symptom.** Three members of four each lacked a different table, and stayed `catching_up` at height 0.

**Cause.** Each had opened the empty state, so none reported a trimmed log, and a sync starts only after such reports.

**Fix.** A replica with the empty state that knows a certified checkpoint, and cannot replay its first block, counts its own log as trimmed.
After the sync it continues with the blocks of that log, which its peers may be unable to send.

**Test.** `members_whose_checkpoints_are_all_incomplete_restore_them_from_each_other` in `ssc-replica` is seeded, and fails without the fix.

**Cost.** A wiped member may sync the state where its peers could have sent all blocks.

**Failed attempt.** The first half of the fix alone did not pass that test.
