# relay-5: A client whose operations are aborted never leaves a stale route to a stopped group

**Found by** a model, as the tester "relay".

**Symptom.** After a service had moved back and its former group was killed, every TypeScript operation with `AbortSignal.timeout(5000)` failed.

**Cause.** Only the client's own timeout marked a group for a check of its routes. The Rust client had the same gap for a dropped future.

**Fix.** A request that its caller abandons makes the client treat the group as it does before its [first answer](known-12-moved-service-needs-original-group.md):
an update checks its route first, and a read after 250 ms. In TypeScript, an abort after a failed attempt also marks the group as failed.

**Tests.** "operations that a signal ends make the client leave a route to a stopped group" in `recovery.test.ts`, and
`update_after_a_dropped_operation_leaves_the_route_to_a_stopped_group` in `ssc-client`.

**Cost.** The next update after an abort takes one more round trip. Marking the group as failed at every abort was rejected: each read would then wait for
several round trips, and short timeouts would never get past them.
