# dowel-2: A timer is not retried if its tail call is refused, or fails behind a forwarder

**Found by** a model, as the tester "dowel", in the fix of suspects-12.

- **Symptom:** a job whose callee's group was down ran once, and ended without a failure, although it had 100 retries.
- **Cause:** both errors are within a successful reply, where the run did not look.
- **Fix:** a run whose own reply is a refused tail call fails. Any other pair that a job returns is a success.
- **Test:** `run_fails_if_its_tail_call_is_refused_and_no_pair_of_its_callee_repeats_it` in `crates/ssc-execution/tests/execution/lifecycle/scheduled_timers.rs`.
- **Open:** an error behind a forwarder. The fix for it repeated successful jobs, and was undone ([ember-2](ember-2-successful-job-is-repeated.md)). Its expected failure is `run_fails_if_the_tail_call_of_its_callee_fails`.
