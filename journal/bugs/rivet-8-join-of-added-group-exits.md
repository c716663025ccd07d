# rivet-8: A join for an added group exits during an outage

**Found by** a model, as the tester "rivet".

**Symptom.** With the original cluster file and all replicas down, `ssc node join` for 1.1 exited with "the cluster has no replica 1.1". The tester also saw that `set-address` accepts the address of a running member.

**Cause.** The join asked for the registry once, and took silence for the absence of the group. The check of addresses covered only new keys.

**Fix.** The join waits until it knows the group, or until a quorum of each group has answered without it. `set-address` refuses the address of a member that answers or is joining.
That of a stopped member stays allowed, so two can swap their addresses.

**Test.** `join_of_an_added_group_waits_through_an_outage_and_that_of_a_missing_group_fails` and `replica_gets_the_address_of_another_only_while_that_is_stopped_so_two_can_swap`.

**Cost.** While a group is down, a join with a mistyped group waits, and says why.
