# storage-6: A distant member never catches up after a restart, on a link without a bandwidth limit

**Status.** Open. No fix has been tried. [distant_member.py](../known-bugs/storage/distant_member.py) is expected to fail.

**Found by** a model, as the tester "storage". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang of one member. **Promises:** C7, B7.
- **Steps:** one member has a round trip of 300 ms, and serves under 650 to 850 small updates per second. Kill it, and restart it after 3 s.
- **Expected:** it serves again. **Got:** its lag grew for 120 s, to 11,000 and 14,000 blocks. In one run it synced, and then fell behind again.
- **Runs:** 2 of 2 that started above 300 blocks/s. It caught up at 116 blocks/s, and with 200 ms at about 260 blocks/s.
  **Control** (20 ms): passes, 2 of 2, but those runs had only 13 and 164 blocks/s before the kill.
- **Cause:** catch-up fetches 64 blocks per round trip, with one open request (ssc-replica/src/replica/fetching.rs:18, catch_up.rs:32,
  replica/ordering.rs:23), while the near quorum sets the block rate.
