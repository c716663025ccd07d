# storage-7: A sync that is faster than the writes does not finish, and the status does not say so

**Status.** Open. No fix has been tried. [endless_sync.py](../known-bugs/storage/endless_sync.py) is expected to fail.

**Found by** a model, as the tester "storage". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang of one member. **Promises:** C7, C6.  It uses no shim and no proxy.
- **Steps:** overwrite 40 MB at 2 MB/s. Start a wiped member with `--sync-bytes-per-s 2600000`.
- **Expected:** the sync finishes, or `ssc status` names both rates.
- **Got:** 520 MB fetched in 200 s, still `syncing`, and `insufficient_rates` was never set.
- **Runs:** 3 of 3. At 3 MB/s: 1 of 2 (the other finished after 145 s), and 1 of 1 through a proxy with 3 MB/s spare.
  **Controls:** 8 MB/s finishes in 10 s; appends instead of overwrites finish at 3 MB/s.
- **Cause:** the target follows every checkpoint (ssc-store/src/sync/target.rs:118). A merge step with one missing input is skipped
  (merging.rs:30), and its fetched inputs are deleted (target.rs:172). In a small state that step covers all tables. The rates are
  reported only after a skipped checkpoint (rate_monitor.rs:52). Known item 20 is about slow disks, and those are reported.
