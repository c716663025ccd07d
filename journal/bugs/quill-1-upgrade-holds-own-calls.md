# quill-1: an upgrade that changes no type holds the calls of a busy service

**Found by** a model, as the tester "quill". It is a regression of [the review of own calls](suspects-5-pending-encoded-argument-changes.md).

**Symptom.** Four clients made a service send batches of 50 calls with an `Encoded<Order>` of 1 KB to itself. An upgrade that only added a query took 7.5 to 8.5 s, and about 1,000 updates failed with `NoCredit`.

**Cause.** The scan re-encodes 32 KiB per block, which was less than one update added. As it did not gain on the queue, it held all calls. The updates kept sending until the credit was used up.

**Fix.** A transaction passes its own calls to the review, like its timers. The calls of one caller start in order. So once the service has sent as many as its queue has calls, that queue has no earlier one, and the review of own calls ends.
Until then the scan reads the queue as before, and the sent calls do not count toward the hold.

Two other options were not built. A larger step would let one upgrade fill a block. A fixed end in each lane does not survive a hold or an expiry, which rewrite segments.

**Test.** `upgrade_neither_holds_nor_misses_the_own_calls_of_a_busy_service`.

**Cost.** While an upgrade is pending, the service pays for re-encoding what it sends to itself, and a changed item refuses the upgrade even if its call would have run before the end.
The review has two more fields, in version 5 only.

**What remains.** A call with a start deadline can expire before an earlier one starts, so it is not counted. A service that keeps sending itself over 32 KiB of items per block only in such calls is still held.
So is a service with an `Encoded<T>` parameter whose queue other services fill faster than the scan reads it.
In the test harness, 2,000 calls of another service per round made the upgrade take 131 rounds, and held the calls of the last 44. The expected failures are `upgrade_holds_no_call_if_other_services_fill_the_queue` and
`upgrade_holds_no_own_call_with_a_start_deadline`, and their control is `upgrade_holds_no_call_for_own_calls_without_a_deadline_or_few_other_calls`.
With 2,000 own calls per round, it took 85 rounds and held none; with deadlines it took 821 and held the calls of the last 293.

No fix was built. The calls of all services of a group share a lane, so skipping the others needs a stored count of own calls, which each start, expiry, hold and move would have to keep.
