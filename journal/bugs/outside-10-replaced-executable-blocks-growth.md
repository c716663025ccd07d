# outside-10: after its executable was installed again, `ssc node run` could not start new replicas

**Found by** a model, as the tester "outside".

**Symptom.** After `ssc` was installed again, the supervisor could not start the replicas of a new group.

**Cause.** It asked for its own path for each new replica, and Linux then appends " (deleted)".

**Fix.** It asks once, at its start.

**Test.** `dealt_groups_are_added` in `ssc-cli` now replaces the executable of one supervisor, and failed before.

**Cost.** None.
