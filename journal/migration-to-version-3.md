# The migration to version 3

Many fixes change execution results, so no block of version 2 may run under them. An activation would need both branches of each
fix. `ssc migrate` therefore takes the [same steps](migration.md) from version 1 or 2, and the old binary executes the log tail.

## What version 2 adds

| Difference | Handling |
|---|---|
| Entries expire by served time, which is behind the header by all outages | The migration block takes it from the last write of the clock record. With the header's time, a key from before an outage of 48 hours ran again |
| Added groups have their own genesis | It comes from the history, which the old binary gets beside a copy of the cluster file |
| A restored or migrated directory has no block after its checkpoint, and no signature | That block counts if 2f + 1 members report it, and nothing is replayed |
| A member can have a checkpoint of another chain | It converts only if its checkpoint is an ancestor of the last block |
| `migration/` may hold the reports of the previous migration | File names and the digest of the migration block include the new version |
| A backup has a log tail | New backups have another magic. Old ones are listed and pruned, but only the old binary executes them |

Moves need nothing, because they are only state and stream messages, and no encoding has changed.

## Groups that a bug of version 2 has stopped

- **A split migration (backup-3).** The members still have their files of version 1, and `--cancel` with that binary restores them.
- **A transient read error (storage-1).** Each member has renamed an intact table. The migration verifies it and links it under its old name.
- **Full disks.** A deletion needs a block and a merge, and the migration needs a copy of the log. So the disks must grow first.
  In one run of execution-6, four halted members on 600 MiB each failed to migrate with `ENOSPC`. With 900 MiB they migrated and served.
- **A block that executes for hours (leads-1).** There is no shorter way. If a member is locked on the block, a certificate may exist on no disk,
  and a client may hold its reply. Dropping the block could lose that update, and only version 2 can compute its result. The migration executes it once, and
  the remaining timers run under the new rules.
