# ci-17: tests read a replica's log before its line was written

**Found by** a model, in one of five runs of `scripts/test` at a load average of 100 to 200 on 32 cores. `old_disk_rejoins_before_it_votes`
got the status `Serving`, but the log had no line `phase=Serving`.

**Cause.** A replica queues its log lines for a separate thread, so a status can precede the line that describes it.

**Fix.** `Fixture::wait_for_log` waits for the line. Six tests in `disks.rs` and `faults.rs` had the race and now use it. The assertions on
the order and the absence of lines run once `phase=Serving` is written. The race was confirmed from the code, and not reproduced.

**Review.** Model-reviewed by the tester "kiosk", by reading: the old tests were wrong, and the new ones are as strict.
