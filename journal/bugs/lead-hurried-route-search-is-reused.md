# A route search near its deadline is reused by other operations

**Found by** a model, as the tester "sextant", by reading. It was reproduced only against mock groups.

**Symptom.** A new operation got an old route page, by which the service was still in its silent group. An update would be signed for that group.

**Cause.** A search waits for newer versions for 1/32 of the remaining time of its operation. Its result was cached for all operations for 1 s.

**Fix.** An operation reuses a page only if that search was allowed at least half of its own wait.

**Test.** `search_of_an_operation_near_its_deadline_is_not_reused_by_a_new_one`.

**Cost.** Further searches within that second, each with more than twice the wait of the one before.
