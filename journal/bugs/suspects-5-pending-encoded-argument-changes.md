# suspects-5, the rest: an upgrade changes an `Encoded<T>` in a timer

**Found by** a model, as the tester "suspects". The [first fix](suspects-5-encoded-value-changes.md) covered only stored values.

**Symptom.** An upgrade without options changed the default tax of an `Encoded<Order>` in 60,000 pending timers from 19 to 7.

**Cause.** The scan read pending arguments only if the interface changed, and the schema shows no change within an `Encoded<T>`.

**Fix.** Timers and the queued calls of a service to itself get the review of stored values, under the path `METHOD.Encoded`. That includes a parameter that becomes or stops being an `Encoded<T>`.

The calls of other services are not reviewed. Their sender can send the same item a moment after the upgrade, so a refusal would only depend on the timing.

**Tests.** `upgrade_refuses_an_encoded_item_of_own_work_exactly_if_it_changes_that` and the two after it, which all failed without the fix.

**Cost.** Each upgrade of a service with such a parameter scans its timers and queued calls. Beside those 60,000 timers and 50 that set their successors every millisecond, adding an `Option` took 2.0 s instead of 0.4 s, and its undo 1.6 s instead of 0.1 s,
in one run on a busy machine. Neither needed an option. The item of a timer that needs an undone module must re-encode to its own bytes, or needs the option.
