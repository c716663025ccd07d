# rivet-6: `ssc node join` offers a member that its binary cannot run

**Found by** a model, as the tester "rivet".

**Symptom.** During a rolling upgrade, the join of version 5 printed a member for a group of version 4. It exited after the operators had signed, and the pending handover blocked the upgrade of that group.

**Cause.** Only the start of the replica compared the versions.

**Fix.** If the stored records have an earlier version of the group, the join first asks its members. It refuses before it prints a member, and names the binary to use.

**Test.** `next_release_offers_a_member_only_to_an_upgraded_group`.

**Cost.** With a cluster file from before the upgrade and no history, the join prints its member only once f + 1 members answer.
