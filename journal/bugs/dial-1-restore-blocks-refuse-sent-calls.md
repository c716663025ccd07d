# dial-1: The blocks of a restore report sent external calls as `Refused`

**Found by** a model, as the tester "dial". It is a gap in the fix of [caliper-6](caliper-6-restored-burst-refuses-sent-calls.md).

**Symptom.** The step of a job that directly followed the cut got `Refused` for payouts that the old cluster had sent.

**Cause.** The blocks with which a restore reaches a checkpoint ran tasks with the registry of the old cluster, in which all work counts as new.

**Fix.** They fire no timer and run no task, so all work of the backup runs in the new cluster. That also keeps them from timing an overdue call out as `Rejected`.

**Test.** `blocks_of_a_restore_run_no_task_and_end_no_external_call`.

**Cost.** None.
