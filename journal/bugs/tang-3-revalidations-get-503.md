# tang-3: A healthy group's gateway answers 503 to a burst of revalidations

**Found by** a model, as the tester "tang". It was a regression of the unreleased fixes of [ferrule-2](ferrule-2-revalidation-cuts-small-body.md) and [ferrule-4](ferrule-4-queued-head-ignores-timeout.md).

**Symptom.** 100 ms away from the group, 636 of 1,000 revalidations of a changed body of 10 KB got 503. Beside 400 large downloads, all of 10 did.

**Cause.** The second query, which takes head and body together, waited for the 4 chunk permits of its service, and failed after the timeout.

**Fix.** It is queued only after a refusal. If it then times out, the gateway sends the head of the first query, and the body waits for its turn.

**Test.** `query_for_a_head_does_not_wait_behind_chunks` and `query_for_a_head_waits_for_its_turn_only_until_the_timeout`.

**Cost.** One more refused query per response in a burst beyond the reply bytes of a block. After that timeout, a small body that changes can be cut off, like a large one.
