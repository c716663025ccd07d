# ferrule-1, ferrule-3: A worker with a slow link keeps calls, and uploads responses that nobody awaits

**Found by** a model, as the tester "ferrule". The first was a regression of the unreleased [renewals](lead-responses-outlast-their-leases.md).

**Symptom.** At 5 Mbit/s, 99 of 400 calls with responses of 500 KB timed out beside an idle, healthy worker. At 20 Mbit/s, all 30 small calls failed that followed the end of such a burst.

**Cause.** Renewals had no bound. Reports kept the order of arrival, also for calls that had timed out.

**Fix.** A worker renews a lease only if, at the duration of its last report, it will report that response within half of the call's remaining time and within three leases. No renewal lasts beyond that, whatever the estimate was.
Responses of calls that have timed out go last, and those that do not fit into the next successful report are dropped. They are not dropped at once, because a group that has stalled may still accept them.

**Test.** `only_responses_that_will_be_reported_by_their_deadline_are_renewed_and_not_beyond_it`, `leases_are_not_renewed_beyond_half_of_the_remaining_time_of_their_calls` and
`responses_of_calls_that_have_timed_out_get_one_report`. On real processes, all 400 calls succeeded within 20.2 s, against 15 s without any renewal, and so did the 30 small ones.

**Cost.** A call whose response waits for longer is sent again with the same key, as in version 4.
