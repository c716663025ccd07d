# relay-12: With a fast clock, `ssc call` prints the reference of the wrong request

**Found by** a model, as the tester "relay".

**Symptom.** The printed lookup said "never ran", while the first request with that idempotency key could still run.

**Cause.** The command replaced the reference of the error with that of its newest request.

**Fix.** The report names the request of the error. If the second request is unknown too, or a signal interrupts it, the report names that one, and
the idempotency key covers the other.

**Test.** `call_with_a_fast_clock_names_the_request_that_may_still_run`.

**Cost.** None.
