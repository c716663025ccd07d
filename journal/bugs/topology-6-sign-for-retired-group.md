# topology-6: `ssc sign` signs for a retired group, and the gateway answers 503 for ever

**Found by** a model, as the tester "topology".

**Symptom.** After a shrink, the manual's `ssc sign` and `curl` steps never reached a former service of the retired group.

**Cause.** Both used the group of the slot, and the gateway reported the uncertified `Moved` of its client as an outage.

**Fix.** `ssc sign` resolves the retired groups that it knows. Without `?group`, the gateway takes the first group along the successors for which the
signature is valid. A request for a retired group gets 410 `group_retired`, with `next_group` if it never ran.

**Test.** `clients with the first keys find every service after each change of the cluster` signs with and without a history, and failed before.

The first version of the fix failed the tester's script, because a gateway without connections did not know the retirement yet.

**Cost.** A wrong signature without `?group` makes the gateway ask one group for its records. A request for a binary response gets that error with status 503, because a TypeScript client of version 4 would end a read at a 410,
before it has checked the route.
