# ember-2: A job is repeated if its callee replies with two results

**Found by** a model, as the tester "ember", in the fix of [dowel-2](dowel-2-failed-tail-call-ends-job.md). It was never released.

- **Symptom:** a job with 5 retries ended with a tail call that replied `[Ok(100), Err(..)]`. It ran 6 times, and charged an account each time.
- **Cause:** the run searched its callee's reply for the error of a further tail call, and any array of two items has that form.
- **Fix:** that search is undone, because a repeated payment is worse than a missing retry, which version 4 also has.
- **Test:** `run_fails_if_its_tail_call_is_refused_and_no_pair_of_its_callee_repeats_it`.
- **Open:** a job whose own reply is two items that end with `Err(Refused(..))` still counts as a refused tail call. Both cases need a mark on the response of an invocation that has ended with a tail call.
