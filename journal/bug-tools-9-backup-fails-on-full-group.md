# tools-9: A healthy group with little spare disk space cannot be backed up under overwrites, and the error claims corruption

**Status.** Open. [backup_fails_on_full_group.py](../known-bugs/tools/backup_fails_on_full_group.py) is expected to fail.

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

**Attempt.** The error now says that a merge has replaced the file, and that a member keeps such files only with spare disk space. The backup of the script still fails, after 288 s.
Its disks have no room for the replaced tables, and the merges rewrite more than the 2 MB/s that it reads, so a new cut does not help either.

**Not tried.** A member could release each pinned file once it is copied, and the pins could be spread over the members. A shortage of descriptors has
[the same effect](bug-backup-6-backup-exhausts-descriptors.md) on a loaded machine.
