# twins-5: a member of a new group with other `[limits]` panicked

**Found by** a model, as the tester "twins".

**Symptom.** A member of a new group with other `[limits]` panicked with "more than f replicas are faulty", or archived its empty data
directory without end.

**Cause.** The genesis digest covers the limits, but a peer with blocks did not compare it.

**Fix.** A tip or the parent of a fetched block at height 0 is compared with the own genesis. A replica that 2f + 1 members ignore, f + 1
of them for that reason, exits with an error that names the cluster file. The first attempt archived the intact log of such a member.

**Test.** `a_member_with_other_limits_stops_with_an_error_about_its_cluster_file` in `ssc-replica` failed before.

**Cost.** None.
