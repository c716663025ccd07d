# moves-9: A move exceeds `max_suspended_bytes` in its destination, and started invocations of another service there fail halfway

**Found by** a model, as the tester "moves".

**Symptom.** With `max_suspended_bytes` = 64 MiB, a service with 30 MB of suspended transfers moved to the group of another such service. 76 transfers of that one failed at their second await.

**Cause.** The installation added the invocations without a check, beyond the eighth of the limit that started invocations have as a reserve.

**Fix.** The size of the suspended invocations is one of the [conditions](moves-3-service-time-decreases-in-move.md) of a handoff. The destination refuses it unless every service keeps half
of that reserve, and otherwise withholds that size from its new invocations until the batch ends. The conditions also repeat the check of `max_idempotency_bytes`, now with all incoming batches.

**Test.** `destination_reserves_its_share_of_max_suspended_bytes_or_refuses` in `ssc-execution`.

**Cost.** One more round trip before the handoff of a batch with suspended invocations; the service runs meanwhile. No attempt failed.
