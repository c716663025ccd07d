# space-6: the reports of an earlier `--without` replace a committed migration block

**Found by** a model, as the tester "space". The fix of migrate-1 had missed it.

**Symptom.** Three hosts migrated with `--without 0.3`, and then all four with no list. Three started and committed. After another
`--without 0.3`, the fourth replaced its block, and the group had no quorum.

**Cause.** That host still had the reports and receipts of the first run, so it did not ask the bound members again.

**Fix.** Once a host has a plan for a group, and before it converts, it deletes that group's reports and receipts for all other lists.

**Test.** `migration::lost_host::reports_of_an_earlier_run_do_not_replace_the_migration_block`.

**Cost.** A return to an earlier list needs a new exchange. A host that missed the run in between keeps its receipts and does not send
again, so its report must be copied, as the error says.
