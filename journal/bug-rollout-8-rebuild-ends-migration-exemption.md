# rollout-8: a rebuild after a migration restores migrate-2

**Found by** a model, as the tester "rollout".

**Symptom.** The invocation failed after its debit with "unknown field `channel`".

**Cause.** The exemption of migrate-2 ended with the next deployment.

**Status.** Open. The attempt exempted each invocation whose module was replaced before the migration, whichever module is
deployed. It was reverted for lack of a regression test: the execution harness cannot write the record of a migration. It also
left those invocations unchecked against every later module. Deploying only when `suspended_bytes` is 0 avoids the failure.
