# A repeated first query cuts off a small HTTP body

**Found by** a model, as the tester "plumb", by reading. It is a regression of [recorded-31](recorded-31-first-chunks-exceed-a-block.md).

**Symptom.** 400 concurrent GETs of a chunked body of 60 KB, which changed 20 times per second: 206 and 95 got status 200 and no body.

**Cause.** A first query that a full block had refused was repeated without bytes. So even a small body took a second query, after the head.

**Fix.** If that repetition shows a body of at most 64 KiB, the gateway repeats the whole first query in the queue of the chunks, before it sends the head.
All 400 were then complete in both runs, and so were 2,000 at once. Repeating the full query outside that queue would need no further code, but the 16 repetitions would then bound a burst.

**Test.** `small_chunked_body_is_complete_although_its_query_is_repeated_and_it_changes`.

**Cost.** Such a response takes as many queries as before, and its head comes with the last one. If it ends as 304, that one is new.
