# dowel-2: A timer is not retried if its tail call is refused, or fails behind a forwarder

**Found by** a model, as the tester "dowel", in the fix of suspects-12.

- **Symptom:** a job whose callee's group was down ran once, and ended without a failure, although it had 100 retries.
- **Cause:** both errors are within a successful reply, where the run did not look.
- **Fix:** the schema marks each `TailCall`. A run searches its reply only as deep as the reply type of its method has them.
- **Test:** `run_fails_exactly_if_a_tail_call_that_its_reply_type_declares_has_failed`, which failed without the fix.
- **Cost:** a run whose reply has the form of such an error loads the schema of its module.

| Option | Assessment |
|---|---|
| Search every pair in the reply | Built first. It repeated successful jobs ([ember-2](ember-2-successful-job-is-repeated.md)) |
| A mark on the response of an invocation that has ended with a tail call | Version 4 drops a message with an unknown item, and relays, shortcuts and stored slots would all carry it. No group sees a refused tail call, which the SDK encodes as a plain reply |
| The type `(V, Result<T, CallError>)` without a mark | A method that awaits a call can return that pair, and its effects would be repeated |
| **A mark in the job's own schema** | Chosen. No message or record changes, and the groups of the callees may run any version |

A module of the SDK of version 4 has no marks, and behaves alike for a refused tail call and a plain pair of that type. Its run fails for such a refusal, and for no
error behind a forwarder, until it is rebuilt.
`run_of_a_module_of_version_4_fails_for_an_error_behind_a_forwarder` is the expected failure.
