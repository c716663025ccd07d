# known-18: accepted calls to a paused service are dropped on full disks

**Found by** a model, as the tester "known".

**Symptom.** None of 100 accepted one-way calls ran after the resume.

**Cause.** `check_queued_call` answered a call that did not fit with `StorageFull`.

**Fix.** That check is gone. Calls have an allowance, and beyond it they stay in the stream of their source. See [the rule for all replicated bytes](full-disks.md#every-byte-passes-one-check).

**Test.** `calls_to_a_paused_service_wait_in_their_source_and_then_run` and `groups_that_defer_the_calls_of_each_other_finish_them` in `ssc-execution`.

**Cost.** A paused callee on full disks can stop the stream from its caller's group, responses included, until it resumes or space is free. The test that expected these calls to fail now expects that none does.

**Status.** Open. No call is dropped any more, but that stop remains. Once the calls to paused services exceed their share of the disks, every later message of their source
waits: calls to other services, responses, fences and the messages of moves. A resume needs none of them. Ending the stop needs a stream that can skip a message, which was not tried.
