# sectors-2: an unreadable sector that holds no record keeps a group without a quorum

**Found by** a model, as the tester "sectors".

**Symptom.** One member was down, and a second had `EIO` on the last, zero-filled page of its log. It exited at every start.

**Cause.** The fix of [forks-4](forks-4-transient-read-error-cuts-logs.md) demanded a serving quorum for every unreadable page.

**Fix.** Recovery demands it only if it finds the log damaged, which includes an unreadable page at its end. Otherwise the page hides no record, and is overwritten.

**Test.** `unreadable_sector_after_the_last_record_does_not_stop_the_start` in `ssc-store`. `an_unreadable_sector_changes_nothing_by_default` now covers only the pages with records.

**Cost.** A corrupt record looks like a torn tail if all later proofs of its sync are on unreadable pages. That takes two faults in one log. No attempt failed.
