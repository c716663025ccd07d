# connectors-18: Behind a load balancer, a TypeScript client cannot follow a handover that the second gateway has not seen

**Status.** Open. No fix has been tried. [handover_from_idle_gateway.mjs](../known-bugs/connectors/handover_from_idle_gateway.mjs) is expected to fail.

**Found by** a model, as the tester "connectors". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (minor; it persists only while that gateway gets no other request). Promises: G18, G10.
- Steps: rotate the group's key; start two gateways with the original cluster file behind a round-robin proxy; query with the first exported keys.
- Expected: the reply. Got: 11 attempts end with `EpochError`, and then `UnknownOutcomeError`. Control (both URLs, no proxy): passes.
- Cause: crates/ssc-gateway/src/handovers.rs answers from its local history with status 200, and never fetches records.
