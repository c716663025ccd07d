# narrow-1: on slow links, updates below 128 KiB still stop their group

**Status.** Fixed by [paced batches](../paced-batches.md). It was a remainder of [notary-2](notary-2-slow-links-stop-group.md), not a regression.

**Found by** a model, as the tester "narrow", with four members that each send 5 Mbit/s.

**Symptom.** After 30 concurrent `ssc call` commands of 100 KB each, no small update was answered for 31 to 54 s, in 3 of 3 runs. At least 28 commands exited
with 6, and the links carried 62 to 98 MB instead of 9 MB. The outage was 34 s before the fix of notary-2, 7 s at 10 Mbit/s, and absent without a limit.

Larger updates also exceed the outages of notary-2: 20 to 63 s for six to ten of 1 MB, and 108 s for three at 2 Mbit/s.

**Cause.** By reading, `decline_unserved_waiters` keeps only the waiters of requests above 128 KiB. The others are retried at another member, which
broadcasts them in a batch with a new digest. The open part of notary-2 adds further copies.

**Fix.** Requests of 8 KiB or more are paced, so the group no longer stalls. A member drops its queued copy of a request that a block contains.

**Test.** That of notary-2, and `a_queued_copy_of_a_certified_large_request_is_declined_and_a_later_one_gets_the_outcome`.
