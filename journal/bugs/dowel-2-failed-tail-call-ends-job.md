# dowel-2: A timer is not retried if its tail call is refused, or fails behind a forwarder

**Found by** a model, as the tester "dowel", in the fix of suspects-12.

- **Symptom:** a job whose callee's group was down ran once, and ended without a failure, although it had 100 retries.
- **Cause:** both errors are within a successful reply, where the run did not look.
- **Fix:** a run that has made a tail call fails with any error in its chain, and so does one whose reply is a refused tail call. Any other pair that a job returns is a success.
- **Test:** `run_fails_if_its_tail_call_is_refused_or_ends_in_a_failed_one` in `crates/ssc-execution/tests/execution/lifecycle/scheduled_timers.rs`.
- **Limit:** a callee that returns a plain pair with an `Err` looks like a forwarder, so the run is retried.
