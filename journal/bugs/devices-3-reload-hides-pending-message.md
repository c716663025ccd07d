# devices-3: With a second tab open, a reload hides a pending message, which is still sent (regression)

**Found by** a model, as the tester "devices".

**Symptom.** With a second tab open, a reloaded tab did not list its pending message, so the user sent it twice.

**Cause.** A tab read the pending messages only inside the lock, which the other tab held for the whole outage.

**Fix.** It lists them before it waits for the lock. All tabs show the error of a message, which has no test.

**Test.** "a reloaded tab lists its pending message" in `beryl.test.ts`.

**Cost.** None. No attempt failed.
