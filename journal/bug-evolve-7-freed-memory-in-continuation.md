# evolve-7: Freed memory is stored in a continuation

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** An invocation that had dropped 10,000 entries of five allocations each had a continuation of 500 kB.

**Cause.** Each free block keeps the link of its free list, which differs from the initial memory.

**Fix.** If a transaction has freed at least 128 blocks, the SDK coalesces the adjacent ones before it suspends. Later allocations split them instead of growing the memory.

**Tests.** `continuations_hold_only_live_memory`, and the seeded `coalescing_leaves_few_links_keeps_live_blocks_and_reuses_memory`.

**Cost.** In a rebuilt module, an async update takes 6 more fuel per free and about 40 per suspension, and coalescing about 60 per block. Allocating and dropping
10,000 strings and nothing else takes 4.1 million fuel instead of 3.5, and stores 210 bytes instead of 100,084.

**Limit.** Each gap between live values keeps a link for each power of two in its size.

**Rejected.** Discarding the free lists: a loop with an await would then grow its memory for ever. The first attempt did too, because allocations filled each page
that it added for its bitmap; the seeded test found that.
