# connectors-5: an `UnknownOutcomeError` of `onGap` is swallowed

**Found by** a model, as the tester "connectors".

**Symptom.** The handler failed to reload its state, and later events arrived anyway.

**Cause.** `onGap` ran within the `try` of the renewal, after the cursor had moved.

**Fix.** Only the request for a grant is retried. An error of `onGap` ends the subscription, and restores the cursor, so a resumed one reports the gap again.
The other interfaces have no handler.

**Test.** "the cursor passes only delivered events and handled gaps" in `subscription.test.ts` resumes after seeded errors of the codec and of `onGap`.

**Cost.** None.
