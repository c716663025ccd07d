# porter-3: a few hundred small modules overflow the cache of a replica with 1 GiB

**Found by** a model, as the tester "porter".

**Symptom.** With 220 modules of 90 KB, a call took 73 us of CPU time. With 340 it took over 800 us.

**Cause.** The cache of 512 MiB kept only 265 copies of the counter example, which has 74 KB of Wasm and 0.5 MB of code. `evict_modules` counted each resident
module with its largest possible instance, here 2.6 MB, and any other one with at least 1 MiB. Each miss loaded the code again.

**Fix.** Every instance counts with the growth that it has had, as those of other modules did already. The least size of a module is a 4,096th of the cache,
which bounds the mappings as before at 4 GiB. A miss is also [cheaper](../code-cache.md#a-cheaper-reload). Fuel and results are unchanged.

**Tests.** `smallest_cache_keeps_700_small_modules`, whose predecessor with 340 was the expected failure, and
`instances_of_the_resident_modules_count_against_the_memory_of_the_cache`. The script measured 28 us with 220 modules and 30 us with 340, against 48 and 537 us before. Its control passed.

**Cost.** The cache now fills its 512 MiB: with 600 large modules and an empty state, a replica peaked at 766 MiB instead of 683. Instances that grow in a block count
only at its end or at the next load, so they can exceed the cache by up to 2 MiB each, and by 4 bytes per unit of that block's fuel in total.
