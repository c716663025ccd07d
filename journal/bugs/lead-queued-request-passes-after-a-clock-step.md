# A queued request passes a reordering upgrade after a backward step of the clocks

**Found by** a model tester, by reading.

**Symptom.** A request was accepted, the block time was corrected backwards, and an upgrade swapped its parameters. It then ran with the swapped values.

**Cause.** The upgrade recorded its block time, and only requests with an earlier one were rejected.

**Fix.** It records the timer time, which no earlier block time exceeds. The record is removed once a request finds the queue empty, because later requests can have earlier times too. The time of acceptance stays a block time, on which the lineage of a request relies.

**Test.** `request_that_was_queued_before_its_parameters_were_reordered_is_rejected` runs with and without such a step.

**Cost.** One write of the service's metadata. While the timer time leads, a new request that arrives before the queue has emptied is rejected too.
