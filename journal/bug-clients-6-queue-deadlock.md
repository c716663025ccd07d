# clients-6: A `RequestQueue` above `max_pending_bytes` deadlocks every other operation of its client, and `timeout` never fires

**Status.** Open. No fix has been tried. [queue_deadlock.mjs](../known-bugs/clients/queue_deadlock.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: hang. Promise: G6.
- Steps: the loop of docs/client.md "High request rates" with 300 updates of 1 MB (or, by the same count, 262,144 small ones), and one `client.query` in the loop body. No fault.
- Expected: progress, or an error at `timeout`. Got: one completion; the query has no result after 3 times the timeout, while the cluster is idle.
- Runs: 3 of 3. Control (200 updates): all 400 results in 3 s.
- Cause: the permits of finished requests return only when the queue is polled (crates/ssc-client/src/client/request_queue.rs:137), and go to its unpolled `slow_requests` (:92). client.rs:321 waits for a permit without a timeout.
