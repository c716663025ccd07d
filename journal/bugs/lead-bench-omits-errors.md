# lead: `ssc bench` counts updates as unanswered without naming their errors

**Found by** models, in a run on a fleet and as the tester "keel".

**Symptom.** 24 updates in an overload with an outcome retention of 30 s, and one after a power loss.

**Cause.** The generator discarded the error. With a retention of 2 s and a generator that is paused for 20 s, it is "the retention period of the
outcome is over": a request that reaches its group later than its expiry plus the retention has no provable outcome, so the count is right. Five kills
of all replicas in one run did not reproduce the other case. By reading, its only other error is `ClockSkew`, if a block time is ahead of the clock of
the generator at an expiry. The generator took that for unanswered although the expiry was certified.

**Fix.** The report counts the unanswered operations per error, in `unanswered_causes`. A `ClockSkew` with a certified expiry is a refusal, and any
other is looked up.

**Test.** `report_names_the_errors_of_unanswered_operations`.

**Cost.** History files keep their format, so `ssc check` names no errors.
