# migrate-5: a host that has missed `--cancel` sends no report

**Found by** a model, as the tester "migrate".

**Symptom.** In the next migration, that host printed `unchanged`, and the others failed after their timeout.

**Cause.** Its receipts said that all peers had its report, so it contacted none.

**Fix.** Every run offers the exchange to all peers for 5 s. If a peer sends a report with another log than the stored one, the run deletes the reports and receipts of
earlier runs, and waits for all peers.

**Test.** `host_that_has_missed_a_cancellation_takes_part_in_the_next_migration`.

**Cost.** A repeated run takes 5 s longer. If no peer starts in that time, the command must be repeated on that host: a peer that has yet to start looks like one that has finished.

**Rejected.** Ignoring receipts would make each repeated run wait for its whole timeout.
