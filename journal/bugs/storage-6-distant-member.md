# storage-6: A distant member never catches up after a restart, on a link without a bandwidth limit

**Found by** a model, as the tester "storage".

- **Symptom:** with a round trip of 300 ms and more than 300 blocks per second, the lag of a restarted member grew without end.
- **Cause:** one round trip fetched 64 blocks, or 4 MiB of their batches, and requests for blocks timed out after 300 ms.
- **Fix:** an answer has up to 1,024 blocks. The window has one block per 0.4 ms of [latency](storage-2-catch-up-collapse.md), up to 1,024, and
  grows to 16 MiB while batches arrive within 1 s.
- **Test:** `a_distant_member_catches_up_with_a_high_rate_of_blocks_or_bytes` in `crates/ssc-replica/src/replica/tests/catch_up.rs`. In the script
  with a round trip of 700 ms and about 160 blocks per second, the member serves within 10 s. Before the fix, it lagged by 8,407 blocks after 120 s.
  On an idle host, the unchanged script failed before the fix with a lag of 10,895 blocks, and passes with it.
- **Cost:** up to 12 MiB more memory during a catch-up. The group must stay below 1,024 blocks and 16 MiB per round trip.
