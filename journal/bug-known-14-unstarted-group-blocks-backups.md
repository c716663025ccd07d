# known-14: A group that is added and never started blocks all backups, and moves between the healthy groups

**Status.** Open. No fix has been tried. [unstarted_group_blocks_backups.py](../known-bugs/known/unstarted_group_blocks_backups.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang. **Promise:** O1, P5 (W11).
- **Steps:** `ssc cluster grow` from 2 to 3 groups with dealt keys; the new hosts never start. Run `backup create`, and move a service from group 0 to 1.
- **Expected:** Both succeed, since group 2 has no slot and no data.
- **Got:** `backup create` exits with 1, "group 2 certifies no block". The move has not ended after about 40 s, and has printed nothing (not a terminal).
- **Runs:** 2 of 2. **Control** (no growth; the whole run takes 2 s): passes, 1 of 1.
- **Cause:** crates/ssc-backup/src/create.rs:141; moving/trust.rs:67 waits for all groups. No command removes a group.
- **Documented:** docs/growing.md:43.
