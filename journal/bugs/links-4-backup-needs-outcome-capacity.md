# links-4: A group that has reached `max_outcome_bytes` cannot be backed up

**Found by** a model, as the tester "links". The fix of [vault-4](vault-4-backup-of-undetected-rollback.md) caused it.

**Symptom.** After signed queries had reached the limit, `backup create` failed with "the group is overloaded".

**Cause.** The inspections of a backup are signed reads, which need capacity for a record against replays.

**Fix.** They reply the same to any key, so they get no record. `FindBrokenStream` also had the limit of 1 KiB of all inspections, which
the heads of a large cluster exceed. It now has the limit of lists.

**Tests.** `inspections_of_a_backup_need_no_capacity_for_outcomes` and `one_inspection_takes_a_head_of_every_group` in `ssc-execution`.

**Cost.** A copy of such an inspection is answered again until it expires. No attempt failed.
