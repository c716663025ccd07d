# backup-10: A slow backup makes a replica keep its log without limit, until its disk is full

**Status.** Open. No fix has been tried. [slow_backup_retains_unbounded_log.py](../known-bugs/backup/slow_backup_retains_unbounded_log.py) is expected to fail.

**Found by** a model, as the tester "backup". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise. **Promise:** C16 ("at most 1.6 times the live data plus 512 MiB"), C14.
-  No fault, default limits.
- **Steps:** overwrite 150 values of 1 MB continuously, and run `backup create --max-bytes-per-s 100KB` (a slow link or store should act alike; not run).
- **Expected:** at most 740 MiB per data directory.
- **Got:** 1,628 to 1,671 MiB, growing with every write. In one further run with 4 members on 900 MiB file systems (the documented size is about 640 MiB), each member in turn hit "the disk is full, and the replica waits for space"; each resumed, the group kept serving, and the backup had not finished after 80 s.
- **Runs:** 3 of 3. Control (no backup): 368 MiB, and no full disk.
- **Cause:** `crates/ssc-replica/src/backup_pins.rs:52` keeps all blocks after the pinned checkpoint while the log is read, with no byte limit (sync leases have one). The guard "a pin ends before the disk is full" (`replica/disk_space.rs:45`) compares the capacity with the required size, and the retained log changes neither.
