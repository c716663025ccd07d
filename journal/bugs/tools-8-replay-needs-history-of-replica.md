# tools-8: the replay on a healthy host fails for an added group

**Found by** a model, as the tester "tools".

**Symptom.** `ssc replay` of a copy of 1.3 on the host of 1.0 said "the cluster has no replica 1.3".

**Cause.** It read only the history file of the named replica.

**Fix.** It reads that of any member of the group on this host.

**Test.** `local_cluster_grows_under_load_across_an_interruption`.

**Cost.** None.
