# sextant-3: A lagging Rust subscriber sleeps after each evicted reservation

**Found by** a model, as the tester "sextant". The fix of relay-3 had caused it.

**Symptom.** Beside 10 MB/s of events, a stream that could catch up was silent for up to 8 s at a time, and lagged for good.

**Cause.** A reserved lease whose first batch was evicted ends at once. The backoff took that for a replica without capacity, and each sleep made the next reservation useless too.

**Fix.** A grant without a lease resets the backoff, as in the TypeScript client.

**Test.** `only_leases_that_end_at_once_without_a_revocation_delay_the_next_grant`.
