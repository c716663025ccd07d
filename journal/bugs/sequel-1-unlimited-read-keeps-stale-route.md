# sequel-1: a read without a timeout never leaves a stopped group

**Found by** a model, as the tester "sequel". The fix of [terminal-5](terminal-5-long-timeout-fires-at-once.md) caused it.

**Symptom.** With `timeoutMs: Infinity`, a TypeScript query got no reply in 75 s after its service had moved and the old group had stopped.

**Cause.** The client checks the route after a quarter of the timeout. That delay had overflowed to 1 ms, and was now 24 days.

**Fix.** A step takes at most a quarter of the default timeout, which is 15 s.

**Test.** "a read without a timeout leaves a route to a stopped group" in `recovery.test.ts` fails without the fix.

**Cost.** A timeout above 60 s no longer extends each step.
