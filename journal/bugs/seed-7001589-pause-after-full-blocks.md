# Seed 7001589: a saturated group pauses after blocks that are at their size limit

**Found by** a model, in the slowest recovery of 2,000 new seeds. [Seed 1485](seed-5-slow-stream-repeats-conditions.md) had the same pause.

**Symptom.** The seed took 106 of its 120 s to recover. A group on contended cores certified 2.4 blocks per second while batches waited.

**Cause.** The pause lets blocks grow until their estimated cost is 10 ms. With a `max_block_bytes` of 1,127 they never reach that. So the pause stayed at 100 ms, and also kept the leader from overlapping blocks.

**Fix.** Blocks with at least half the size limit count as full for the pause. The seed then recovers in 25 s, with other draws after its first full block.

**Test.** `blocks_at_a_small_size_limit_get_no_pause` in `crates/ssc-replica/src/ordering/pacer.rs`.

**Cost.** A group on contended cores whose blocks are at that limit makes more blocks, which take more CPU time.
