# recorded-31: a burst of large HTTP responses gets status 503

**Found by** a model, in the [measurements of downloads](../plain-http.md#concurrent-downloads).

**Symptom.** If over 80 large responses of a group started in one block, the others got 503.

**Cause.** Each first query asks for 64 KiB, a block has 5 MiB of replies, and the gateway repeated only the later queries.

**Fix.** After a *certified* refusal, the gateway repeats a first query up to 16 times within about 2 s. It then asks for no bytes of a chunked body, whose chunks take turns.
A group that declines requests or has no quorum still causes 503 at once.

| Other option | Why not |
|---|---|
| Queue every first query | Small responses would share 6 permits per group |
| Queue the refused ones until the timeout | A flood of expensive queries would hold the connections of the gateway |
| A larger budget per block | It only moves the threshold |

**Test.** `downloads_whose_first_chunks_exceed_a_block_get_no_status_503` runs a real gateway and group. It replaces an expected failure that required the executor to exceed its budget.

**Cost.** A GET of a service whose queries exceed their budget for long gets its 503 about 2 s later.
