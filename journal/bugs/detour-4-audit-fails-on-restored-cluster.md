# detour-4: the audit reports false violations on a restored cluster

**Found by** a model, as the tester "detour". The fix of [known-22](known-22-restore-reuses-event-indices.md) introduced it.

**Symptom.** `scripts/audit --cluster` reported violations of `Events` without a fault.

**Cause.** Its subscribers resumed without the service ID, which is a gap in a restored cluster.

**Fix.** They pass the ID.

**Test.** `clients/typescript/test/audit_subscription.test.ts` runs a subscriber on a mock, and fails without the fix. The tester's script, which audits a restored cluster, failed before and passes.

**Cost.** The audit no longer resumes without an ID; the tests of the clients do. No attempt failed.
