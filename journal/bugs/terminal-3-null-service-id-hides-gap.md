# terminal-3: `serviceId: null` hides the gap of a new service

**Found by** a model, as the tester "terminal".

**Symptom.** A TypeScript subscriber resumed with `{startIndex: 3, serviceId: null}` after the service was created again, and skipped three events without a gap.

**Cause.** One check took `null` for an ID, and the other for none.

**Fix.** The constructor of `Subscription` converts `null` to `undefined`.

**Test.** "a service ID of null, as from JSON or SQL, binds no index" in `subscription.test.ts` fails without the fix.

**Cost.** None.
