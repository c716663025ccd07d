# migrate-2: version 3 aborts an invocation that version 2 would finish

Found by a model, as the tester "migrate". An invocation debited and slept, and version 2 accepted an upgrade. After the migration, its next
transaction was aborted, because the new module skips a field of its timer.

**Cause.** The check of resumed transactions assumes that the upgrade has passed the checks of version 3.

**Fix.** For each service with invocations, the migration records its last invocation ID and its module. While that module is deployed,
those invocations run unchecked, as in version 2. For a later module, see [rollout-8](rollout-8-rebuild-ends-migration-exemption.md).

**Test.** `migration::live::version_2_features::invocation_finishes_after_an_upgrade_that_version_2_has_accepted`.

**Cost.** The records, of about 20 bytes each, stay. A move does not carry one, so the invocations of a moved service are checked again.
