# pins-1: the log that a slow backup pins fills a small disk

**Found by** a model, as a lead: a group on disks of 150 MiB, below the documented minimum, once halted in `disk_full` during a backup.

**Symptom.** With 12 MB of rows on such disks, overwrites of about 8 MB/s and `backup create --max-bytes-per-s 100KB`, a directory peaked at 118 MiB instead of 52 MiB.
With 36 MB of rows and a first version of the fix of [tools-9](tools-9-backup-fails-on-full-group.md), one member ran out of space. The earlier code did not halt in two runs.

**Cause.** The [bound of the pinned log](backup-10-slow-backup-retains-unbounded-log.md) was at least 48 MiB on any disk. After the trim, those segments stay for recycling.

**Fix.** The pinned log also stays below the three checkpoints that the required space covers, plus a quarter of the capacity beyond that space.

**Test.** `pinned_log_takes_only_a_part_of_the_spare_space`, which kept 53 MB without the fix. In nine runs of 60 s with 36 to 52 MB of rows, no member ran out of space, and the peak was 140 MiB.

**Cost.** On a small or full disk, a backup must catch up with the log sooner.
