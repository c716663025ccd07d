# migrate-1: `--without` replaces a migration block on which the group has committed

Found by a model, as the tester "migrate". The fix of [backup-3](backup-3-migration-splits-a-group.md) caused it.

Three of four members started and committed, and then one of them was lost. `ssc migrate --without` succeeded everywhere. The member that
had not started converted again, so the group had no quorum.

**Cause.** That member derived the new block from stored reports, which do not show that their authors have since been bound.

**Fix.** The name of a report includes the excluded members. Another list thus needs a new report from each member, and a bound one sends none.
The command then fails, and keeps the earlier result.

**Test.** `migration::lost_host::member_keeps_the_migration_block_on_which_its_group_has_committed`.
It fails for both releases if the name omits the excluded members.

**Cost.** After a change of `--without`, the hosts exchange their reports again.
