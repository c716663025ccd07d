# connectors-4: a stalled handoff ends a TypeScript subscription

**Found by** a model, as the tester "connectors".

**Symptom.** The iteration threw `MovedError` after `timeoutMs`.

**Cause.** Only `UnknownOutcomeError` was retried.

**Fix.** See [clients-15](clients-15-expired-renewal-ends-a-subscription.md).

**Test.** "a subscription continues after a renewal ends with MovedError" in `subscription.test.ts`.

**Cost.** None.
