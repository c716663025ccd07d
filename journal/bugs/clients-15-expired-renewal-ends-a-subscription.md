# clients-15: one expired renewal ends a TypeScript subscription

**Found by** a model, as the tester "clients".

**Symptom.** A delayed renewal made the iteration throw `ExpiredError`.

**Cause.** Only `UnknownOutcomeError` was retried.

**Fix.** A renewal is also retried after `ExpiredError` and `MovedError`, which are no decisions of the service. `ssc subscribe` and the gateway retry such errors already.

**Test.** "a subscription continues after a renewal ends with ExpiredError" in `subscription.test.ts`.

**Cost.** None.
