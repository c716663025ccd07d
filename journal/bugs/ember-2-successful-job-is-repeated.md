# ember-2: A job is repeated if its callee replies with two results

**Found by** a model, as the tester "ember", in the fix of [dowel-2](dowel-2-failed-tail-call-ends-job.md). It was never released.

- **Symptom:** a job with 5 retries ended with a tail call that replied `[Ok(100), Err(..)]`. It ran 6 times, and charged an account each time.
- **Cause:** the run searched its callee's reply for the error of a further tail call, and any array of two items has that form.
- **Fix:** that search was first undone, which still repeated a job whose own reply was two items that ended with `Err(Refused(..))`. Now the
  [declared reply type](dowel-2-failed-tail-call-ends-job.md) decides.
- **Test:** `run_fails_exactly_if_a_tail_call_that_its_reply_type_declares_has_failed`.
