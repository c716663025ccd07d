# ferrule-2: A revalidation of a small, changing body gets status 200 and no bytes

**Found by** a model, as the tester "ferrule".

**Symptom.** With an old `If-None-Match`, an old `If-Range` or a suffix range, 6 to 10% of the responses for a chunked body of 10 KB were cut off.

**Cause.** The first query asks for the predicted range. [The earlier fix](lead-repeated-query-cuts-a-small-body.md) fetched head and body together only after a refusal, and not after a wrong prediction.

**Fix.** If the selected part has up to 64 KiB and the first response lacks it, the gateway takes head and part from one further query, and evaluates the conditions again. That replaces the earlier fix.

**Test.** `small_chunked_body_is_complete_under_each_condition_although_it_changes`.

**Cost.** The same number of queries. A suffix of a body of over 64 KiB that shrinks between the two can still be cut off, like any large body that changes.
