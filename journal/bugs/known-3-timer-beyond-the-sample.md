# known-3: an upgrade loses a timer that follows 10,000 others

**Found by** a model, as the tester "known".

**Symptom.** 10,000 of 10,001 timers ran.

**Cause.** After 50 million fuel, arguments were skipped without an objection.

**Fix.** The budget grows with each argument. If it ends, the upgrade is refused unless the types of all methods prove
compatibility; see [services-18](services-18-timer-check-passes-without-fuel.md).

**Test.** `timer_that_the_new_module_would_lose_or_misread_refuses_the_upgrade`,
`large_arguments_are_decoded_after_the_request_has_expired` and
`unchanged_signatures_are_accepted_with_the_maximum_number_of_timers`.

**Cost.** With 65,536 distinct arguments of non-standard types, each of the two budgets allows 2.3 billion fuel in one block.
[deploy-4](deploy-4-unchanged-types-refused-with-timers.md) raised one of them.
