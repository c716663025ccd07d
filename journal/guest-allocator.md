# The guest allocator

## Problem

The allocator had one free list per power of two, and never merged or split a block.

- An allocation of 19 MiB became 32 MiB and exceeded the memory limit. Thirty blocks of just over 1 MiB did too.
- Memory that one size had freed was useless for any other.
- Each free block kept a link, which added 10 bytes to a continuation ([evolve-7](bugs/evolve-7-freed-memory-in-continuation.md)).

## Options

| Option | Result |
|---|---|
| Finer classes, such as 8 per power of two | Not built: it fixes only the first symptom |
| dlmalloc | 2.8 times the fuel of a small update; see [guest-sdk.md](guest-sdk.md) |
| Sort the free lists to merge them | Not built: it visits each block several times, and a load costs 1 fuel more per MiB of memory |
| Sizes in units of 16 bytes, and deferred coalescing through a bitmap of boundaries | Chosen. It visits each block once, and blocks still have no header |

The invariant is that an allocation fails only if no gap between live blocks holds it. A property test compares that with a model. The last 256 KiB
of the memory are reserved for the bitmap.

## Measurements

Fuel is deterministic. Both columns have the serde codec, and the second precedes the placement changes below.

| Case | Before | After |
|---|---|---|
| Beryl `set_profile`, `transfer`, fuel | 10,425, 29,783 | 10,366, 29,715 |
| `get_latest`, `post` with 75 calls | 47,340, 360,627 | 43,407, 369,028 |
| `send_message` of 512 KiB | 1,685,345 | 1,558,971 |
| Sleep after freeing 100, 10,000, 100,000 strings: continuation, B | 1,147, 100,148, 1,000,148 | 209, 228, 228 |
| The same, fuel | 47,230, 4.49 M, 50.5 M | 59,795, 4.98 M, 55.7 M |

So merging costs about 50 fuel per free block more than storing its link did.

## Wrong guesses

The guess was that coalescing with splitting could not repeat [heaps-1](bugs/heaps-1-await-loop-exhausts-memory.md), in which a loop keeps 100 bytes per batch.
It did, because each kept block divided a merged gap. Placement decides:

| Placement | Heap of such a loop |
|---|---|
| The merged end of the heap becomes the bump region | Out of memory, with batches of 1.5 MB in rows of 100 B |
| The end leaves the heap, so gaps are filled first | 1.9 MB for those. Batches of 1.5 to 2.3 MB in rows of 200 to 350 kB passed 6 MB, where the test stops |
| A large block no longer makes its gap the region; a deeper search of the lists | Still over 6 MB |
| Large blocks come from the end of a gap, and small ones from its start | 4.1 to 4.6 MB, stable over 400 batches |
