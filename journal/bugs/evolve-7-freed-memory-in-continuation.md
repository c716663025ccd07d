# evolve-7: Freed memory is stored in a continuation

**Status.** Fixed by [deferred coalescing](../guest-allocator.md), for modules that are rebuilt. Test: `continuations_omit_many_small_freed_values`.

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** An invocation that had dropped 10,000 entries of five allocations each had a continuation of 500 kB.

**Cause.** Each free block keeps the link of its free list, which differs from the initial memory.

**Failed attempt.** The SDK coalesced adjacent free blocks before a suspension, which stored 210 bytes instead of 100,084. It made an await loop
[run out of memory](heaps-1-await-loop-exhausts-memory.md), which is worse, and was undone. Discarding the free lists would do that too.
