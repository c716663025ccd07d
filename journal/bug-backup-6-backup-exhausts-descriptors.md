# backup-6: `ssc backup create` crashes the members of a group one after another if they have more tables than descriptors

**Status.** Open. No fix has been tried. [backup_exhausts_descriptors.py](../known-bugs/backup/backup_exhausts_descriptors.py) is expected to fail.

**Found by** a model, as the tester "backup". This is its report; the cause comes from reading the code of that time.

- **Kind:** crash (quorum lost), and no backup is possible. **Promise:** O1, O3, I16 ("a backup key changes nothing"), C18; docs/disks.md "Open tables: a quarter of the descriptor limit".
-  No fault.
- **Steps:** run a group of 4 under a hard `ulimit -n 1024` with `flush_bytes = 16384` until it has 1,500 tables (30 MB). It serves normally. Under write load, run `ssc backup create`.
- **Expected:** a backup, and no effect on the replicas.
- **Got:** replicas exit with "the replica stopped: cannot open state-...: Too many open files": 3, 3, 1 and 3 of the 4 members in four runs. The backup fails. Extrapolated to the default 16 MiB tables, this starts at about 8 GB per group with a hard limit of 1,024, and about 48 GB with 4,096 (the brief has 70 GB). The generated systemd units set 1,048,576 and are not affected.
- **Runs:** 4 of 4. Control (same limit and load for 40 s, no backup): passes.
- **Cause:** a pin opens every table of the checkpoint at once (`crates/ssc-store/src/archive.rs:74-81`, from `crates/ssc-replica/src/backup_pins.rs:113`), outside the descriptor budget of `crates/ssc-node/src/node.rs:112-127`. A concurrent open of the state tree then gets EMFILE, which is fatal, and `try_members` (`crates/ssc-backup/src/source.rs:67`) repeats the pin on every member.
