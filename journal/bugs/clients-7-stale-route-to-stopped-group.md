# clients-7: A gateway keeps sending a service's requests to a stopped group that the service has left

**Found by** a model, as the tester "clients".

**Symptom.** A gateway had learned a route to a group that the service then left and that stopped. Every query got 503.

**Cause.** Only the group of a learned route could replace it, in Rust and in TypeScript.

**Fix.** After a request on a learned route gets no answer, the client follows the routes from the group to which the name hashes, with an expired
query that does not run. It replaces the route only if they end at another group: dropping it would make the service depend on its first group again.
A read starts that check after a quarter of its timeout. An update is never signed again, but the next one finds the service.

**Test.** `learned_route_to_a_stopped_group_is_replaced_only_if_the_original_group_answers` and the test after it in `ssc-client/tests/recovery.rs`,
and "a learned route" in `clients/typescript/test/recovery.test.ts`.

**Cost.** While the host of a moved service is down, each request for it first asks the original group. No attempt failed.
