# moves-11: Expired idempotency keys keep counting after moves, so new keys fail with `StorageFull`

**Found by** a model, as the tester "moves".

**Symptom.** With a retention of 12 s and a move every 6 s, 100 keys still counted after 36 s, and new keys failed with `StorageFull`.

**Cause.** A handoff carried only the total of the keys, which the destination counted for a whole new period.

**Fix.** It carries each bucket with its remaining lifetime. The destination rounds that to its nearest bucket, because rounding up would add up to a 24th of the period in every move.

**Test.** `idempotency_keys_stop_counting_after_their_retention_however_often_they_move` in `ssc-execution`.

**Cost.** One new stream message. A moved key can outlast its count by the duration of the copy and half a bucket. No attempt failed.
