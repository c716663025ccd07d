# migrate-4: a rebuilt module aborts an invocation that writes a large set

**Found by** a model, as the tester "migrate".

**Symptom.** The invocation failed after its debit, although no type had changed.

**Cause.** Decoding reorders a `HashSet`.

**Fix.** The fix, the test and the cost are those of [deploy-9](deploy-9-quadratic-value-check.md).
