# earlier-2: A service cannot see that a call which it dropped was refused

**Found by** a model, as the tester "repro".

**Symptom.** A service dropped a `Call` while the group of the callee was down. The call never ran, and `get_one_way_failure_count()` stayed 0.

**Cause.** Only responses incremented the count, and a refused call has none.

**Fix.** A transaction that commits adds the refusals that it has dropped unread. The SDK also reported dropped refusals of sleeps and waits for credit, and no longer does.

**Test.** `dropped_refused_calls_count_as_one_way_failures_but_dropped_refused_sleeps_do_not`.

**Cost.** A module that was built with the SDK of version 2 also counts a refused sleep or wait that it drops without a poll, until it is rebuilt.
