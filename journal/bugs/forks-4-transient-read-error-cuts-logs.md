# forks-4: a transient read error on one log sector of each member erased acknowledged blocks

**Found by** a model, as the fixer "forks", from a lead of the tester "replicas".

**Symptom.** One sector of each log failed with `EIO` during one start. All four members cut their logs, and the group did not serve again.

**Cause.** The fix of [known-23](known-23-unreadable-log-sector.md) took a few failed reads as proof that the page was lost.

**Fix.** An unreadable page stops the start and changes nothing. The node repeats the start with permission to cut the log only if 2f + 1
other members serve, and so hold all certified blocks.

**Test.** `an_unreadable_sector_changes_nothing_by_default` in `ssc-store`, and `unreadable_log::member_waits_for_a_quorum_of_peers_and_changes_nothing_without_one`
in `ssc-cli` for the decision of the node. Both fail if the log is cut without the permission, which the two older tests of unreadable sectors now set.

**Cost.** A member with a lost sector stays down while its group has no quorum without it, unless the sector is [unused](sectors-2-unused-sector-stops-group.md). No attempt failed.
