# write-debt: one large transaction on small disks stops all tasks for hundreds of blocks

**Found by** a model, in the [review of the call windows](../call-windows.md#model-review): seeds 31, 44 and 63 of `calls_that_wait_for_random_pauses_delay_no_other_call`.

**Symptom.** A call between two other services waited 227 to 287 blocks.

**Cause.** What a block writes beyond its budget is a debt of the group, and no task ran until later blocks had repaid it.

**Fix.** A service whose task causes debt becomes a *debtor*, and only debtors wait. The others share a quarter of what a block repays, and one task above half of that makes a debtor too.
So the debt still falls, except by one task per service. All tasks still wait while the memtable is full, for up to two checkpoints, and while the files exceed the disks. That bounds the space as before.

| Option | Verdict |
|---|---|
| Repay faster | A merge advances by one bounded step per checkpoint, and small disks have no space for larger steps |
| A small budget for all services | The size of a task is known only afterwards, so the writer would add its next large one |
| Run each task without effects first | It would also cover the first large task of each service, but doubles the guests' work and needs a second path for four kinds of tasks. Not built |

**Tests.** In `crates/ssc-execution/tests/execution/full_disks/isolation.rs`: `large_transaction_on_small_disks_delays_no_other_call`, the former expected failure, and
`backlogs_of_large_deletions_fit_small_disks_and_delay_no_other_call`. In that one, six services delete 1 MB of keys per task on full disks. The first of 492 probes waited 36 blocks, and the others at most 5.

**Cost.** One record per debtor. Each of several large writers runs one task before it waits, so a large write can meet `StorageFull` where it had waited for the merges.
