# known-23: One unreadable log sector keeps a replica from starting

**Found by** a model, as the tester "known".

- **Symptom:** with one sector of its log that failed with `EIO`, a replica exited at every start.
- **Cause:** recovery read each segment at once, and treated any read error as fatal.
- **Fix:** after an error it reads the segment page by page. A page that fails four times counts as corrupt, and is overwritten. If it may
  hide a record, the log counts as damaged, so the replica rejoins before it votes. More than 16 such pages in a segment, or one in 16, still
  stop the start and change nothing: a transient error on all members must not cut all logs.
- **Test:** `unreadable_sector_cuts_the_log_and_is_damage_if_it_may_hide_a_record` and `many_unreadable_sectors_stop_the_start_and_change_nothing`
  in `crates/ssc-store/tests/log.rs`.
- **Cost:** none for a readable log. The cut needs a serving quorum since [forks-4](forks-4-transient-read-error-cuts-logs.md).
