# mallet-4: a rescheduled timer of a backup reports a sent payout as not sent

**Found by** a model, as the tester "mallet", in the fix of [rivet-2](rivet-1-upgraded-cluster-rejects-sent-calls.md).

**Symptom.** In a restored cluster, an update changed the interval of a timer of the backup from 6 s to 5 s. Payouts that the old cluster had sent then got `Rejected`.

**Cause.** Only a timer with the same recurrence kept the [lineage](courier-3-restored-call-rejected.md) of its predecessor. Any other replacement had that of its transaction, also for a named timer without a schedule.

**Fix.** `TimerEffects::set_lineage` gives no lineage to a timer whose transaction removes a stored timer of the same name and another lineage. That includes a cancellation in that transaction.

**Test.** `timer_that_replaces_one_of_the_backup_gets_no_rejection` replaces timers with and without a schedule by either kind.

**Cost.** Only in a restored cluster, a replacement reads the replaced record. No fuel covers that read, so the successor of a timer above 4 KiB has no lineage, and gets `Failed` for unsent calls.

**Limit.** A later update can still repeat what the old cluster has done, for example by setting a timer that an earlier transaction has cancelled. No record of the restored cluster can show that.
