# pages-7: The search for an added group ignores the timeout

**Found by** a model, as the tester "pages".

**Symptom.** `ssc lookup --timeout-s 2` for an added group took 10 s while the known groups were paused.

**Cause.** The time was checked only between searches.

**Fix.** The search ends at the deadline of its operation.

**Test.** `search_for_a_group_ends_at_the_timeout` in `ssc-client/tests/recovery.rs`.

**Cost.** None. No attempt failed.
