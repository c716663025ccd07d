# steward-2: replicas on one file system fill it during their syncs, and stay in `disk_full`

**Found by** a model, as the tester "steward". It is the rest of [annals-1](annals-1-sync-on-a-nearly-full-disk.md).

**Symptom.** Two replicas of one host were killed twice during their syncs. Both then failed at each reopening, although their own old checkpoints took the space.

**Cause.** Each measured the available space once, so both counted on all of it. After a reopening, each wrote the newest manifest and its marker before it deleted anything.

**Fix.** A sync measures the space before each job, and gives up the old checkpoint once that is short. A resumed sync then deletes by the manifest that it already
has, and writes no second marker.

**Tests.** `sync_finishes_if_another_process_takes_its_space_after_the_start` and `resumed_sync_frees_a_full_disk_before_its_first_write` in `ssc-store` failed before.

**Cost.** One `statvfs` per job while the old checkpoint exists. A quota still does not show.

**Failed attempt.** Giving up the old checkpoint at the start of a sync on a full disk did not help, because the write of the manifest came first.
