# limits-2: blocked calls of a stopped group take the disk share of all calls

**Found by** a model, as the tester "limits". No release had it.

**Symptom.** While one group was down, a healthy group with a backlog of 1.3 MB got `GroupUnavailable` from a third one with small disks.

**Cause.** The first version of [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check) had one share for all calls to running services, which the stopped
group's calls had filled and could not leave.

**Fix.** The queues that have a blocked lane do not count against the share of the other groups.

**Test.** `blocked_calls_of_a_group_without_quorum_take_no_share_from_other_groups` in `ssc-execution`.

**Cost.** During such an outage, the calls to those services can take all space for growth but one allowance.
