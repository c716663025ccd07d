# clients-6: A `RequestQueue` above `max_pending_bytes` deadlocks every other operation of its client, and `timeout` never fires

**Found by** a model, as the tester "clients".

**Symptom.** With 300 updates of 1 MB in a `RequestQueue`, a query of the same client never ended.

**Cause.** Permits returned only when the queue was polled, and then went to its own unpolled futures. The wait for a permit had no timeout.

**Fix.** The I/O threads take and return the permits, in the order of arrival (`capacity.rs`). Each operation has one deadline, which covers that
wait, searches for groups, refreshes of the clock and all hops. With `fail_fast` nothing waits, so the caller still holds the permit.

**Test.** `unpolled_queue_above_max_pending_bytes_blocks_no_other_operation` and `wait_for_capacity_counts_against_the_timeout` in
`ssc-client/tests/recovery.rs`.

**Cost.** A request that waits for capacity for the whole timeout ends as `Unavailable`. A dropped operation holds its permit until its next timer. No
attempt failed.
