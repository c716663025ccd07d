# piston-1: the instances of workers exceed the memory of a replica

**Found by** a model, as the tester "piston".

**Symptom.** With 200 modules that each touch 3 MiB, a replica with 1 GiB had 1,118 MiB of anonymous memory.

**Cause.** The forks had a constant 512 MiB beside the cache of modules. That cache has at least 512 MiB too, which the sizes of the other caches ignored.

**Fix.** The forks get the unused memory of that cache, and at least a quarter of it. The cache makes room for them, and in the end also drops the instances of resident modules.
Below 2 GiB, the default of `--cache-bytes` excludes what the modules may take beyond their quarter.

**Test.** `instances_of_workers_count_against_the_memory_of_the_cache`. The script peaks at 703 MiB.

**Cost.** The default cache of a replica with 1 GiB has 128 MiB instead of 192. With a full cache of modules it has about 37 forks instead of 150, and an instance that was dropped is created again without a charge.

**Not bounded.** Within a block, new forks and the growth of running ones come on top. Filters may take 3/8 of the memory, which all shares together leave only up to the documented size of the state.
