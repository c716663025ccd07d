# callers-1, callers-5, callers-6, topology-7, courier-6, recorded-43: TypeScript signs an update for the wrong group

**Found by** models, as the testers "callers", "topology" and "courier".

**Symptom.** An update went to a retired group and stayed unknown for ever: after one failed route request (callers-1), after a request for a group
key (callers-6, topology-7), or with a short `outcome_retention_ms` (courier-6). Old certificates from one gateway sent all updates round a cycle
(callers-5).

**Cause.** A route check could not tell a failure from an answer, any reply counted as hosting, and the client had no way to learn that a retired
group never ran a request.

**Fix.** Two rules; see [the design](../finding-services.md). An update is sent only to a group that is known to answer: if the check is inconclusive,
an expired query follows the routes until a host certifies its outcome. And if a gateway reports a retirement, the new host certifies the last expiry
that the retired group may have run, so a later request counts as `moved`, also in `submit` and `lookup`. Only the outcome of a new call counts as
hosting, and a read keeps checking its route in each group.

**Test.** `clients with the first keys find every service after each change of the cluster` (seeded), `clients with old and new keys find the services
of retired groups` and `old route certificates block no update` failed before.

**Cost.** One more round trip for an update whose route check has failed. While no group answers, `update` waits and then throws `UnknownOutcomeError`
with a request that it has not sent. The proof of a retirement needs a gateway and a host of version 5.
