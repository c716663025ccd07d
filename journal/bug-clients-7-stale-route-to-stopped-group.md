# clients-7: A gateway keeps sending a service's requests to a stopped group that the service has left

**Status.** Open. No fix has been tried. [stale_route_to_stopped_group.mjs](../known-bugs/clients/stale_route_to_stopped_group.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (unavailability). Promises: P5, B5. Related to W11, which covers only new clients and the group to which the name hashes; here that group is healthy and hosts the service.
- Steps: move a service from its original group to another, query it once through a gateway, move it back, and kill the other group, which is now empty.
- Expected: replies. Got: 503 for the whole observation (30 s), while `ssc query` works.
- Runs: 3 of 3. Control (the gateway did not see the first move): passes.
- Cause: only the routed group can replace a learned route (crates/ssc-client/src/client/routing.rs:26-37), and nothing asks the original group again. clients/typescript/src/routes.ts has the same design.
