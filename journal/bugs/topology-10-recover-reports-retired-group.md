# topology-10: a lossy recovery reports a broken stream with a retired group

**Found by** a model, as the tester "topology".

**Symptom.** After a shrink, `ssc cluster recover` demanded `--accept-broken-streams`, which also waives real ones.

**Cause.** A retired group has no quorum, and the check did not skip it.

**Fix.** It skips retired groups. They had broken five tools, so one test now runs every command on a cluster with a retired, an added and a resized group.

**Test.** `every_command_works_after_a_shrink_a_growth_and_a_resize`. It fails for a new command that it neither runs nor lists as independent of a cluster.

**Cost.** None.
