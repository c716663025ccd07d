# backup-3: a host that is lost during `ssc migrate` splits its group

Found by a model, as the tester "backup". The same change fixes [backup-11](backup-11-returning-host-keeps-a-cancelled-migration.md)
and [backup-9](backup-9-version-1-opens-an-excluded-member.md).

## How it showed

A host died after it had exchanged its report with one peer. That peer converted with four reports. The documented
`--without` then succeeded on all three hosts, but the group had no quorum, and `--cancel` was refused.

## Cause

The command derived the migration block only if a local member was unconverted, so a host with one member per group never
compared its earlier result. `--cancel` took any logged proposal for a block that could be committed.

## Fix

Invariant: after a successful run, the files of a member depend only on the reports and on the `--without` of that run, unless
it holds a lock above its migration block. Every run derives the block, and converts again from the backup if it differs.

The same lock is the condition for refusing `--cancel`. A member stores it before it signs a share, so a certified block binds
f + 1 honest members, and the others form no quorum. A missing certificate would prove nothing.

A member may have voted without a lock. If it cancelled and returned to the same migration block with a fresh log, it could vote
twice for one rank. So that log is kept in `version-3-DIGEST/`, and returns with the block.

## Tests

In `migration::lost_host`, `result_depends_only_on_the_last_command` runs seeded sequences of commands and compares all files.
`group_that_started_on_two_migration_blocks_can_cancel_and_repeat` covers the cancellation and the kept log.

## Cost

A repeated run reads the reports again, and needs them until the member has a lock.

## What failed

The first attempt kept the refusal "was migrated with other reports". The other hosts had already converted by then, so the
operator had to cancel everywhere, although the manual says that `--without` suffices.
