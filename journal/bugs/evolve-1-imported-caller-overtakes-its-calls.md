# evolve-1: a service that is replaced and then moved overtakes its own earlier calls

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** A service sent five one-way calls to a paused callee. After `import --replace` and a move it sent five more, and they ran in the order 0, 5, 1, 6.

**Cause.** The fence of a moved caller went to the callees of its live service and of its [ended calls](transit-4-moved-caller-overtakes-ended-calls.md).
The open calls of a replaced or deleted service stay under its former ID.

**Fix.** The handoff of a name covers every call that is open under that name. The source takes them from its ledger of credits, so no record is added, and
migrated groups are covered too.

**Test.** `calls_of_a_name_keep_their_order_across_deletions_imports_and_moves` in `ssc-execution` is seeded, and failed before.

**Cost.** A handoff reads one invocation of each service of its group that has open calls. No attempt failed.
