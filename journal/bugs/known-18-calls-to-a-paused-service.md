# known-18: accepted calls to a paused service are dropped on full disks

**Found by** a model, as the tester "known".

**Symptom.** None of 100 accepted one-way calls ran after the resume.

**Cause.** `check_queued_call` answered a call that did not fit with `StorageFull`.

**Fix.** The destination declines such a call, and it waits in its source, outside the stream. See [declined calls](../full-disks.md#declined-calls).

**Failed attempt.** The first fix left the call in its stream. Every later message of that source then waited for the resume, which caused space-2, space-3 and space-4.

**Test.** `full_disks::windows` and `calls_that_wait_for_random_pauses_delay_no_other_call` in `ssc-execution`, and `calls_beyond_the_disks_are_refused_and_the_accepted_ones_run` in `ssc-sim`.

**Cost.** A new kind of stream message, one table and one record of streams. A declined call is sent twice.
