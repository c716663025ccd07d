# heaps-1: an await loop that keeps 100 bytes per batch exhausts its memory

**Found by** a model, as the tester "heaps". The fix of [evolve-7](evolve-7-freed-memory-in-continuation.md) introduced it.

**Symptom.** The invocation failed with `LimitExceeded` after 92 committed batches, with 15 kB live.

**Cause.** Coalescing emptied the free lists of the exact sizes, and a reallocation then grew the last block instead of using a coalesced one.

**Fix.** That change is undone, so the allocator is that of version 2.

**Test.** `await_loop_reuses_the_memory_that_earlier_batches_have_freed` runs out of memory with the coalescing allocator. The tester's script failed before and passes.

**Cost.** evolve-7 was open again, until [the allocator was replaced](../guest-allocator.md).
