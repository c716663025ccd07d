# admin-1: `ssc migrate` adopts the lost blocks of a stopped member

**Found by** a model, as the tester "admin".

**Symptom.** After a lossy `cluster recover` under version 2, one member stayed down with its old files. The migration exited with 0 and served its history: 20 acknowledged updates were gone.

**Cause.** The plan took the lock with the highest rank, and never compared the certificates of the other members with it.

**Fix.** The plan is refused if a valid certificate of any report is not on the chain of the highest lock. The error names both sides and `--without`.

**Test.** `certificate_that_conflicts_with_the_highest_lock_is_refused`.

**Cost.** The operator has to exclude such a member, also if its history has the lower rank.
