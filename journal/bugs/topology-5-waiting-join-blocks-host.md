# topology-5: a waiting `ssc node join` blocks the other replicas of its host

**Found by** a model, as the tester "topology".

**Symptom.** While a member of an added group waited for the operators, `ssc node run` and `ssc node drain` of its host exited with "the cluster has no replica 1.3".

**Cause.** The join stored its key at once, and the history with its group only later. Both commands failed on any one unusable key file.

**Fix.** The join stores the history first. The supervisor starts each replica by itself, and needs only one usable key file. The drain passes over a key that has
never joined. For another unusable file it still refuses, because that replica may run, and names `--replica` as the way out.

**Test.** `unusable_key_file_keeps_no_other_replica_of_its_host_from_a_start_or_a_drain`.

**Cost.** None.
