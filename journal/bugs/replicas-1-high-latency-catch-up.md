# replicas-1: a member with a round trip of 1 s or more never caught up

**Found by** a model, as the tester "replicas".

**Symptom.** With a round trip of 1,100 ms and writes of 0.8 MB/s, a restarted member fetched 256 KiB per round trip, and its lag grew.

**Cause.** The fix of [storage-2](storage-2-catch-up-collapse.md) raised the requested size only while batches arrived within 1 s, so it
took a long link for a queue.

**Fix.** The latency that remains after two round trips at the minimum size is the base latency, up to 4 s. The size grows while batches
arrive within 1 s above it. The base falls with any lower latency.

**Test.** `a_member_catches_up_over_a_round_trip_above_the_target_latency` in `ssc-replica` fails without the fix.

**Cost.** The queue of a saturated link can reach 5 s instead of 1 s. From a round trip of 5 s on, the size stays at its minimum. The status
still names the rates of a slow catch-up only after two local checkpoints. No attempt failed.
