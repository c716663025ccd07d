# custodian-2: members without the file `checkpoint` restart a migrated or restored group from the empty state

**Found by** a model, as the tester "custodian". Version 2 has it too, after a restore.

**Symptom.** With that file deleted on three of four members before the first block, a query got a certified `NoSuchService`. With two, the group stopped.

**Cause.** A missing pointer means the empty state, and the initial safety record fits the genesis as well as a migration block.

**Fix.** A log that is created beside a checkpoint starts with the record `InitialState`. With that record, no certificate and the empty state, a replica
acts as after the loss of its disk. It fetches the checkpoint that f + 1 members name, and reuses its tables. With fewer, the group needs `ssc cluster recover`.

**Test.** `restored_members_without_a_pointer_never_start_from_the_genesis` in `ssc-replica` tries each set of members, and fails without the fix.
The tester's script passes after a migration, after a restore, and with one missing pointer.

**Cost.** A new log record. A member that has once started without its pointer stays recovering, even if the file is put back.

**Failed attempt.** `ssc migrate --cancel` at first took the new record for a block, and refused.
