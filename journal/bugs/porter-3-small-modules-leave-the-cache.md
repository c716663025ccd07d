# porter-3: a few hundred small modules overflow the cache of a replica with 1 GiB

**Found by** a model, as the tester "porter".

**Symptom.** With 220 modules of 90 KB, a call took 73 us of CPU time. With 340 it took over 800 us.

**Cause.** The cache of 512 MiB keeps only 265 copies of the counter example, which has 74 KB of Wasm and 0.5 MB of code. `evict_modules` counts each resident
module with its largest possible instance, here 2.6 MB, and any other one with at least 1 MiB. Each miss loads the code again.

**Open.** No fix was attempted. `smallest_cache_keeps_340_small_modules` is the expected failure.
