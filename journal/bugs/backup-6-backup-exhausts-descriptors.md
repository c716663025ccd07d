# backup-6: a backup exhausts the descriptors of the members

**Found by** a model, as the tester "backup".

**Symptom.** With 1,500 tables and 1,024 descriptors, `create` crashed one member after the other.

**Cause.** A pin opened every table.

**Fix.** A pin holds no descriptor: the state tree delays the deletion of its files, and each read opens one. [tools-9](tools-9-backup-fails-on-full-group.md) has the design and its cost.

**Test.** `pin_takes_a_bounded_number_of_descriptors`, which also reads every pinned table after further merges.

**Attempt that failed.** Each pin opened only the newest tables, up to a quarter of `max_open_files`. No member crashed, but merges deleted older tables, and in 4 of 12 runs
on a loaded machine the backup ran out of cuts.
