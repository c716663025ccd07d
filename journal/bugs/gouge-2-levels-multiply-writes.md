# gouge-2, gouge-3: refills of a table exhaust the memory of every replica, and a query stalls its group

**Found by** a model, as the tester "gouge", in the fix of [warden-12](warden-12-repeated-range-removal-fails.md).

**Symptom.** Nine updates each removed all rows and inserted 36,000 among them. Every replica reached 1.7 GB, also in each replay (gouge-2). After nine refills of 16,000 rows, one query took 3 s of CPU, and its retries delayed a neighbour by 53 s (gouge-3).

**Cause.** Each access searches, and each write splits, every level, for the fuel of one. With eight levels, one transaction made 576,000 writes of 530 bytes.

| Option | Assessment |
|---|---|
| Empty a lower tombstone that a higher one covers | It leaves one search per level, and one write if earlier transactions have written the same keys |
| Let the highest level decide alone | The erasure, scrubs and exports of the lower levels would have to skip live rows |
| Bound the bytes of the further splits of a transaction | Built first. It bounds the memory, but not the searches |
| Bound the searches too | Reads would fail because of earlier removals. It is better to refuse the removal that adds the cost |
| **Two levels, with that bound on bytes** | Chosen. Two levels alone would still double the memory that long keys take |

**Fix.** There are two levels, and a transaction fails with `LimitExceeded` beyond 48 MiB of second splits. No transaction within one level is affected.

**Tests.** `further_levels_add_a_bounded_number_of_writes_to_a_transaction` and `repeated_removals_at_most_double_the_searches_of_a_read`.

**Cost.** Of refills of over 16,000 rows in direct succession, the fourth fails until the erasure has caught up. Version 4 failed the third, and eight levels the tenth.
The tester "spindle" found one case that version 4 accepted (spindle-2): a removal over 12,289 to 16,384 tombstones, followed at once by over 31,000 writes in one transaction. A higher bound would risk the memory of a replica with long keys, so it stays.
