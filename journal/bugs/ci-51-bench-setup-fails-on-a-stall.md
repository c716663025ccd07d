# ci-51: `ssc bench` ends if a group stalls during its setup

**Found by** CI, at a load average of 130, in `cluster_that_was_killed_under_load_takes_the_rebuilt_modules_under_load`.

**Symptom.** A group stalled for 2.7 s after its restart, and the command exited with "group 1 is unavailable".

**Cause.** The setup reads the routes with the client of the load, which returns each refusal at once.

**Fix.** It repeats that read for the default timeout of a client.

**Test.** `routes_are_learned_although_a_group_declines_at_first`.
