# operations-3: a registry command exited with 0 at its timeout

**Found by** a model, as the tester "operations".

**Symptom.** All members of a group answered, and it committed nothing. A registry command ran into its timeout and exited with 0.

**Cause.** At the timeout, such a group counted as one that is down.

**Fix.** It is a reason to wait like any other, so the command exits with 6.

**Test.** `a_timeout_with_a_reachable_group_that_lacks_the_update_exits_with_6` in `ssc-cli` failed before.

**Cost.** None.
