# backup-6: a backup exhausts the descriptors of the members

**Found by** a model, as the tester "backup".

**Symptom.** With 1,500 tables and 1,024 descriptors, `create` crashed one member after the other.

**Cause.** A pin opened every table.

**Fix.** Each of the two pins opens at most a quarter of `max_open_files`: the newest tables, which merges delete soonest. Older ones are opened per read. If one has been merged meanwhile, the backup takes a new cut and keeps what it has copied.

**Test.** `pin_takes_a_bounded_number_of_descriptors`.

**Cost.** Under a low limit, a large group under overwrites may need several cuts.

**Limit.** In 4 of 12 runs on a loaded machine, the backup of the script ran out of cuts, and failed with a clear error while all members kept serving. That has the cause of
[tools-9](bug-tools-9-backup-fails-on-full-group.md).
