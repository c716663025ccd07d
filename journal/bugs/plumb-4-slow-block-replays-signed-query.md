# plumb-4: After a slow block, a gateway answers a signed query with "already answered"

**Found by** a model, as the tester "plumb". It was a regression of the unreleased fix of [relay-7](relay-7-signed-query-waits-for-paused-member.md).

**Symptom.** With a block of 0.4 s every 3 s and no fault, up to 17 of about 15,000 signed queries ended as `Replayed`.

**Cause.** All members are silent during a slow block, so the gateway sent a copy. If its member finished first, the silence of the first member counted as a pause.

**Fix.** While an attempt is open, the client holds the `Replayed` for one more timeout, and sends no further copy.
A first attempt ignored it for that time instead. The further copies then made the first member look live, and the test of relay-7 failed.

**Test.** `replayed_copy_does_not_end_a_relayed_read_whose_first_member_finishes_a_slow_block_later`.

**Cost.** A signed query whose member pauses after forwarding it gets `Replayed` later, by one timeout (250 ms by default).
