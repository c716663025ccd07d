# steward-1: After a missed `--cancel`, the offline migration leaves a group without a quorum

**Found by** a model, as the tester "steward".

**Symptom.** The operator copied the reports of all hosts to each host. `ssc migrate` succeeded everywhere, with three different checkpoints.

**Cause.** The host that had missed `--cancel` still had all reports of the first attempt, and its copies replaced the new ones. Each other host
overwrote the stale copy of its own report without comparing it, and planned with one new report and three old ones.

**Fix.** If the stored report of an unconverted member differs from its log, the run deletes the reports of the peers, as the exchange does after
[migrate-5](migrate-5-missed-cancellation-blocks-the-next-migration.md). It names the cause, and fails unless the peers send new reports.

**Test.** `offline_migration_rejects_the_reports_of_a_cancelled_one`.

**Cost.** The operator copies the reports again.

**Limit.** A host whose own log has not changed since the first attempt cannot detect stale copies. The hosts whose logs have changed then fail, so the operator sees it.
