# terminal-5: a timeout of `Infinity` ends each attempt at once

**Found by** a model, as the tester "terminal", in one run without a script.

**Symptom.** With `timeoutMs` and `attemptTimeoutMs` of `Infinity`, a query of the TypeScript client failed after hundreds of requests.

**Cause.** `setTimeout` treats a delay above 2^31 - 1 ms as 1 ms.

**Fix.** Both timers of `transport.ts` limit their delay to that value, which is 24 days.

**Test.** "a timeout or delay of Infinity ms outlasts a short one" in `transport.test.ts` fails without the fix.

**Cost.** None.
