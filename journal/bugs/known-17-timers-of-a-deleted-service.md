# known-17: timers of a deleted service keep the storage full

**Found by** a model, as the tester "known".

**Symptom.** After a forced deletion, timers for a year ahead kept the group at `group_storage_bytes`.

**Cause.** A timer was freed only when it became due.

**Fix.** Timers are a stage of the erasure of a service. Each still counts as a failed timer of the group.

**Test.** `deletion_frees_the_space_of_timers_that_are_not_due` in `ssc-execution`.

**Cost.** None. The timers of a service that version 2 has already erased stay until they are due.
