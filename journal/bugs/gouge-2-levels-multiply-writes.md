# gouge-2: refills of a table take more than the memory of every replica

**Found by** a model, as the tester "gouge", in the fix of [warden-12](warden-12-repeated-range-removal-fails.md).

**Symptom.** Nine updates each removed all rows and inserted 36,000 among them. Every replica reached 1.7 GB, also in each replay.

**Cause.** A write splits the tombstone of each level that covers its key, for the fuel of one. With eight levels, one transaction made 576,000 writes of 530 bytes.

| Option | Assessment |
|---|---|
| Empty a lower tombstone that a higher one covers | It leaves one write per level if earlier transactions have written the same keys, so it needs the bound too |
| Let the highest level decide alone | The erasure, scrubs and exports of the lower levels would have to skip live rows |
| Two levels | Removals would fail again, although small transactions are safe with eight |
| **Bound the bytes of the further splits of a transaction** | Chosen |

**Fix.** A transaction fails with `LimitExceeded` beyond 48 MiB of them. No transaction within one level, and so none of version 4, is affected.

**Test.** `further_levels_add_a_bounded_number_of_writes_to_a_transaction`.

**Cost.** The fourth refill of that size fails until the erasure has caught up. Version 4 failed the third.
