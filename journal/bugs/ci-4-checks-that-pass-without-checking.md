# ci-4: checks that pass without checking

**Found by** a model that read the tests.

| Check | State |
|---|---|
| `scripts/test` omitted the live migration tests | It runs them, and builds both old releases for that |
| The small-disk test passed without user namespaces | It fails, and names the cause |
| `ssc bench` and `ssc check` accepted unanswered calls | They exit with 1. `one_unanswered_operation_fails_a_run_without_any_option` failed before |
| The audit dropped withheld outcomes | It checks them |
| The audit accepts a failed `backup create`, and takes `RetryExpired` for `Expired` | The last backup of each round starts after the faults, and must succeed. `RetryExpired` is a violation without a key, which a planted fault shows; with one, it proves that this request never runs |
| The simulator exempted moved services from `Isolation`, stepped no clock during a move, and sent only forced deletions | A service is exempt only once the stopped group has hosted it since the last moves ended. Moves overlap clock steps, pauses, unforced deletions and each other. 400 seeds found no violation |
