# migrate-6: `--cancel` leaves the files of version 3 on an empty member

Found by a model, as the tester "migrate". An empty member had started once. After `--cancel`, version 2 refused its directory.

**Cause.** An empty directory has no backup to restore.

**Fix.** `--cancel` empties a directory that has no checkpoint and only safety records of a recovering member, and so holds nothing.

**Test.** `migration::cancellation_empties_a_member_that_has_started_without_data`.
It fails without that step.
