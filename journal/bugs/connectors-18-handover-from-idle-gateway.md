# connectors-18: Behind a load balancer, a TypeScript client cannot follow a handover that the second gateway has not seen

**Found by** a model, as the tester "connectors".

**Symptom.** Behind a load balancer, an idle gateway returned no handover for the epoch that another gateway had just used.

**Cause.** It answered from its own records.

**Fix.** If it has no handover for the epoch, it first fetches the records of the group.

**Test.** `idle_gateway_fetches_the_handovers_that_it_lacks` in `ssc-cli`.

**Cost.** A request for the current epoch asks each member for its status. No attempt failed.
