# backup-1: after a recovery, `prune` deletes the newest backup

**Found by** a model, as the tester "backup".

**Symptom.** After `ssc cluster recover` had lost blocks, `list` showed each new backup as the oldest, and `prune` deleted it.

**Cause.** Backups were ordered by their heights, which a recovery or a rollback lowers.

**Fix.** The signed index of version 3 ends with a sequence number: the time of the cut, raised above the number of every backup in the store.
A backup of version 2 counts with its time.

| Order by | Rejected because |
|---|---|
| The time of the cut alone | A corrected clock lowers it |
| The modification time of the index | A copy of the store changes it |
| A plain counter | It restarts if the earlier indices are unreadable or in another store |

**Test.** `last_created_backup_is_the_newest_after_lower_heights_and_times` in `ssc-cli`. With the order by heights, `prune` deleted the new backup.

**Cost.** `create` reads all indices. Two backups of version 2 with a backward clock step between them are ordered by their times.
