# known-23: One unreadable log sector keeps a replica from starting

**Status.** Open. No fix has been tried. [unreadable_log_sector.py](../known-bugs/known/unreadable_log_sector.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** crash. **Promise:** C9.
- **Steps:** Kill a member. With an LD_PRELOAD library, fail reads of one sector of its log with EIO until that sector is written or the file is replaced. Start it 10 times.
- **Expected:** It cuts the log and rejoins, as for corrupt bytes.
- **Got:** Each start exits with 1: "cannot read log-0000000000000000 ... Input/output error". The group serves on.
- **Runs:** 2 of 2. **Control** (random bytes in that sector; it serves within 2 s): passes, 1 of 1.
- **Cause:** crates/ssc-store/src/log/recovery.rs:80.
- **Documented:** crates/ssc-store/src/storage.md:59.
