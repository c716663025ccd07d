# annals-2: An invocation that does not grow fails if it holds an untaken reply

**Found by** a model, as the tester "ledger". The fix of [keys-7](keys-7-growing-neighbours-fail-started-invocation.md) left it.

**Symptom.** In a group near `max_suspended_bytes`, an invocation that polled a flag and held a reply of 600 kB failed with `LimitExceeded` after its commit.

**Cause.** Its new size included the untaken outcomes, and its previous size did not. So a reply counted as growth at each suspension.

**Fix.** Outcomes that are still untaken count on both sides.

**Test.** `untaken_result_is_no_growth_of_its_invocation`.

**Rejected.** Comparing with `Suspension::bytes`. That includes each outcome that has arrived unchecked, so a loop that keeps its replies in memory would have no limit.
A reply that the invocation takes and keeps therefore still counts as growth.
