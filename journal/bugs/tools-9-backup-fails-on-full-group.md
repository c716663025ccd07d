# tools-9: A healthy group with little spare disk space cannot be backed up under overwrites, and the error claims corruption

**Found by** a model, as the tester "tools". This is its report; the cause comes from reading the code of that time.

- **Kind:** broken promise (rank 2 or 3). **Promises:** O1, O3. It reproduces an earlier lead.
- **Steps:** 96 MB of rows on disks of 220, 250 or 330 MiB, with 200 overwrites of 4 KB per second. Run `backup create --max-bytes-per-s 2MB`. No fault.
  The writes are 40% of the backup's rate, and the disks lack the further 1 GiB that docs/operations.md, Sizing, recommends.
- **Expected:** A backup, or an error that names the lack of space.
- **Got:** All replicas serve and every overwrite commits. The command takes five new cuts and exits with 1: "no member of group 0 serves its data: state file ... is
  corrupt or missing". With 4 MB/s and less earlier load it succeeded, so it depends on a merge of a table that is not yet copied.
- **Runs:** 3 of 3. **Control** (1,000 MiB): passes.
- **Cause:** `close_ended_pins` (`ssc-replica/src/replica/backup.rs`) silently drops every pin while `is_space_short`, to which the pinned files themselves contribute.
  Merges then delete the tables, and `create_backup` gives up after `member_count + 2` attempts.

**Fix.** A pin no longer holds descriptors. The state tree delays the deletion of pinned files (`ssc-store/src/tree/pins.rs`), and only ever adds to the live files.

- The pinned files never exceed the free space that remains, and are deleted as it shrinks.
- All members pin. Beyond its budget each keeps a different subset, and the backup reads a file from any member that has it.
- The backup copies tables in the order in which merges replace them, and releases each one that it has.
- New cuts continue while they reduce the missing bytes by a sixteenth.

**Tests.** `ssc-store/tests/tree/pins.rs` has seeded tests of the budget, the release and power losses. `pin_takes_a_bounded_number_of_descriptors` fails without the fix.
The script passed 10 of 10 runs on disks of 220 and 250 MiB, in 66 to 73 s without a new cut, and `verify` accepted each backup.

**Cost.** Two more commands. Replaced files take space on all members instead of one, also for 10 minutes after a killed backup. A member that hangs delays the
end of a backup by its timeout of 5 s. If the uncopied files that merges replace exceed the budgets of all members in every cut, the backup still fails, and names that cause.

**Attempts that failed.**

- A better error alone: the backup failed after 288 s, because the merges rewrite more than the 2 MB/s that it reads.
- A budget of the unused sync leases plus half of the capacity beyond the required space. A full group has no such capacity, although a quarter of
  its disks is free. The script passed on 330 MiB, once of twice on 250 MiB, and not on 220 MiB.
