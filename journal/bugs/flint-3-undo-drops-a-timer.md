# flint-3: an undo accepts a pending timer, which then never runs

**Found by** a model, as the tester "flint", in the fix of [dowel-5](dowel-5-imported-timer-is-truncated.md). It was never released.

**Symptom.** A release split one struct into two, whose new field `tax` had different defaults, and was undone. A timer with the default tax passed the undo, and was discarded when it was due.

**Cause.** The undo checks an argument against the type that wrote it. The check at the start of a task has only the history of the parameter, which joins both defaults.

**Fix.** Own work gets the second check only for the methods of the withdrawn modules that an export has omitted although a timer needed one. At first every import did that, and so dropped the same timer (hasp-7). An upgrade has checked all other own work.

**Test.** `timer_that_an_undo_accepts_runs_although_its_type_has_hidden_another_default`, which failed without the fix. The model in `no_argument_reply_or_event_is_misread` lost its
assertion about the second check, which no longer applies without an import.

**Cost.** The interface history has one more field.
