# peers-1: On links with jitter, no update of 1 MB completes

**Found by** a model, as the tester "peers".

- **Symptom:** with one-way delays of 20 to 80 ms, `ssc call` and `ssc deploy` of 1 MB failed after 30 s in a healthy group.
- **Cause:** the [window](../paced-batches.md) took all delay above the lowest sample for its own queue, and stayed at its minimum.
- **Fix:** the smallest windows cannot cause a queue above the target. So the longest delay of their parts is noise, and twice its excess over the target does not count.
- **Test:** `jitter_does_not_limit_the_window` in `crates/ssc-replica/src/dissemination/paced_batches.rs`. The worst of 20 seeds needed 213 to 349 round trips
  for ranges of 40 ms and more, and now needs 8 to 15.
- **What failed:** a filter over the samples cannot work, because a part of a burst waits for the slowest one before it. The first version sampled the tail of a large window
  once few bytes were left, and the queue of a peer that was sending. Both looked like noise, and small updates on a link of 50 Mbit/s took over 1 s.
- **Limit:** in the same model, a delay that alternates between two levels 180 ms apart, at about the round trip, can still hold the window just above its minimum.
