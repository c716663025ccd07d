# encore-1: one silent gateway ends the check of a route

**Found by** a model, as the tester "encore". The fix of sequel-1 caused it.

**Symptom.** A new TypeScript client with a `timeoutMs` above 60 s sent its update to the stopped former group of the service, and got no reply.

**Cause.** A step of 15 s was as long as one attempt, so the second gateway was never asked.

**Fix.** Within a quarter of `timeoutMs`, a step has time for an attempt at each gateway.

**Test.** "with a long timeout, the check of a route outlasts a silent gateway" in `recovery.test.ts` fails without the fix.

**Cost.** None. With the default timeout, such an update still ends as unknown.
