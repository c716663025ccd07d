# estate-1: a repeated `ssc migrate` waits its whole timeout for hosts that have finished

**Found by** a model, as the tester "estate".

**Symptom.** A run was killed after its peers had stored its report. They finished, and the repeated run waited for 600 s although it had all reports.

**Cause.** It waited for receipts, which only a running peer sends.

**Fix.** A run records each peer to which it has sent its whole report. A later run needs no receipt from such a peer, and only [offers the report](migrate-5-missed-cancellation-blocks-the-next-migration.md) again.

**Test.** `repeated_migration_does_not_wait_for_the_receipts_of_finished_hosts`.

**Cost.** If the last chunk was lost and that peer was killed too, both commands must be repeated at the same time. No attempt failed.
