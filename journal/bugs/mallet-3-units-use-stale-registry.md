# mallet-3: `ssc cluster units` writes the unit of a replaced member for its old host

**Found by** a model, as the tester "mallet".

**Symptom.** With a cluster file that lacked the replacement, the new host got no unit, so its member did not return after a reboot.

**Cause.** The command asked the cluster only if the file had too few groups.

**Fix.** It always asks, and warns if no replica answers, as before the first start.

**Test.** `units_follow_an_address_that_the_cluster_file_lacks`.

**Cost.** Up to 2 s for each round of status requests with a silent replica.
