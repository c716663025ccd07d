# storage-3: The log of a member with a slow disk grows without bound, until the member is stuck in `disk_full`

**Status.** Open. No fix has been tried. [unbounded_log.py](../known-bugs/storage/unbounded_log.py) is expected to fail.

**Found by** a model, as the tester "storage". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise, ending in a hang of that member. **Promises:** C16, C17, C14.
- **Steps:** overwrite 100 MB at 10 MB/s. The disk of one follower writes 24 MB/s.
- **Expected:** its directory stays below 672 MiB, which is 1.6 times the data plus 512 MiB.
- **Got:** 1,070 and 1,090 MiB after 110 s, with 951 and 1,008 MiB of log, growing at the write rate. Its peers had about 360 MiB.
  On a tmpfs of 700 MiB (one run, not in the script) it reached `disk_full` with 592 MiB of log. It was still there 70 s after the load
  had stopped and the disk was fast again. The runbook forbids deleting single files.
- **Runs:** 3 of 3. At 14 MB/s the log grew in 1 of 2 runs. **Control** (fast disk): passes, 1 of 1.
- **Cause:** a lagging or syncing replica keeps logging the batches of every proposal (ssc-replica/src/replica/ordering.rs:157), and
  `run_state_jobs` returns before the trim while the state is closed (replica/syncing.rs:163,177).
- Known item 20 covers only that this sync does not finish.
