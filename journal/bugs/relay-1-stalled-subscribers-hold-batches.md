# relay-1: Subscribers that stop reading hold event batches outside the gateway's budget

**Found by** a model, as the tester "relay".

**Symptom.** 1,500 stalled event streams of a service with 5 MB/s of events grew a gateway to 832 MiB.

**Cause.** A blocked write keeps its batch after the shared log has evicted it. The fix of reports-3 had extended that from 10 s to 5 minutes, unless memory is scarce, and no permit counted those batches.

**Fix.** A chunk that takes longer than the timeout counts against the budget of its address, or ends its stream. Closing every such stream would be simpler, but a slow
reader would then never get a large certified batch. Counting every chunk at once would count a shared one 10,000 times.

**Test.** `slow_chunk_counts_against_the_budget_until_it_is_written`.
