# builder-3, reports-1, reports-2, suspects-12, waits-7: a scheduled timer was not one job

**Found by** four model testers, on real processes of version 4.

**Symptom.** A timer that was set again during its run started a second run, and both charged one invoice (builder-3, reports-1). Setting the same schedule in `#[post_upgrade]` dropped the run that was due (reports-2). A run that ended with a tail call was never retried, and its calls overlapped (suspects-12). A retry that a pause had delayed past the next occurrence left that one without retries (waits-7).

**Cause.** Only the stored timer knew of its run and its progress, and each replacement deleted it. A tail call ended the run as a success. Nothing reset the retry count at the start of a run.

**Options.**

| Option | Why not, or why |
|---|---|
| The successor inherits the run of the timer that it replaces | A cancellation between both still allows an overlap |
| A stored record per running name | Moves, deletions and the states of version 4 would each need a rule |
| Count the runs per name among the suspended invocations | Chosen. It is an index in memory, which follows from slots that already move |
| The same schedule gets a new key with the old due time | It loses its postponement after a clock correction, and an update in each block would cancel each queued run |
| The same schedule keeps its key, and only its record changes | Chosen |

**Fix.** A due timer waits while a run of its name is suspended, and the end of that run releases it. The same interval or expression keeps the due time, the retry count and the current run. A single delay always restarts, because services use that to extend a deadline. A run stays suspended on its tail call, whose error is its failure. A retry that starts after the next occurrence is the first run of that one.

**Test.** In `scheduled_timers.rs`: `runs_of_one_name_never_overlap_and_the_last_timer_runs` (seeded, with cancellations, moves and upgrades), `same_schedule_keeps_…`, `run_lasts_until_the_response_of_its_tail_call_and_fails_with_it` and `retry_that_an_outage_delays_past_an_occurrence_has_new_retries`. The simulator sets each recurring timer again, with and without a cancellation.

**Cost.** Setting a scheduled timer reads its predecessor, which the block pays for. A service that restarted an interval by setting it again must cancel it first. A named timer without a schedule still does not wait for a run.
