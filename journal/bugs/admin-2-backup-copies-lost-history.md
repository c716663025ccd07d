# admin-2: a backup copies the lost history from a cut-off member

**Found by** a model, as the tester "admin".

**Symptom.** After a lossy `cluster recover`, `create` and `verify` exited with 0, and the restore lacked 10 acknowledged updates.

**Cause.** Any certified chain that reached the height of the fresh block was accepted.

**Fix.** The chain must contain the header of the fresh block. A checkpoint or a log beyond that height makes the backup take another member.

**Test.** `backup_copies_no_other_history_than_that_of_the_fresh_block`.

**Cost.** None.
