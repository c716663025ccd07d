# moves-12: A service that is created from a pinned module during a growth loses its type, which blocks rollouts

**Found by** a model, as the tester "moves".

**Symptom.** A service that was created from a pinned module during the last move of a growth had an empty `service_type`, and `ssc deploy --prefix` failed.

**Cause.** The module had been sent before its first deployment, which stores its schema.

**Fix.** The schemas of all modules of a batch precede its handoff.

**Test.** `service_that_is_created_from_a_pinned_module_during_the_copy_keeps_its_type` in `ssc-execution`.

**Cost.** One new stream message per handoff. No attempt failed.
