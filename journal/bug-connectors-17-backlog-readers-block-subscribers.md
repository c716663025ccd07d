# connectors-17: Subscribers that catch up on one service keep new subscribers of the group's other services out

**Status.** Open. No fix has been tried. [backlog_readers_block_subscribers.mjs](../known-bugs/connectors/backlog_readers_block_subscribers.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (unavailability from plain use). Promises: G31, C31.
- Steps: 1,000 server-sent event subscribers from 4 addresses read 96 MB of retained events of one service from index 0. A fifth address subscribes to a quiet service.
- Expected: admission at once. Got: 18 of 20 requests get 503, and 2 of 20 TypeScript subscriptions fail with `timeoutMs` 10 s.
- Control (the 1,000 start at the next event): none fails; at most 27 ms.
- Cause: crates/ssc-execution/src/reads.rs (`evaluate_subscription`) has one `grant_usage` per block for all services, so it refuses even an empty grant. All server-sent event subscribers also share flow 0 of the gateway (crates/ssc-gateway/src/subscriptions.rs).
