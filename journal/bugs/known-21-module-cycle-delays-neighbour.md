# known-21: A service that calls 60 services with distinct modules in turn slows its whole group

**Found by** a model, as the tester "known".

**Symptom.** A timer sent one call per 20 ms to the next of 60 services with distinct modules. The median latency of a neighbour rose from 16 to 605 ms.

**Cause.** The cycle exceeded the cache, so blocks compiled modules. The cache counted the estimate by which loads are charged, which exceeds the size of most modules.

**Fix.** The difference now holds the code of evicted modules, without their instances. Fuel, results and the bound of 512 MiB are unchanged.

**Test.** `evicted_modules_keep_their_code_within_the_memory_of_the_cache` fails without the fix. The script passed in two runs.

**Cost.** A replica with many modules uses more of those 512 MiB.

**Limit.** A cycle whose machine code exceeds that bound still compiles in blocks. By calculation, the threshold moves from about 32 to about 80 modules of 620 kB.

**Since then,** such a cycle reads its code [from disk](../code-cache.md#a-cheaper-reload). With 1 GiB and 600 large modules, a neighbour still waits about 0.3 s.

**Failed attempt.** Spacing the loads of a service was emulated with an interval of 1 s. The median was still 583 ms, because one compilation cannot be divided.

**On version 5,** `experiments/many-modules` with four replicas of 1 GiB and one thread each, at a load average of about 100 on 32 cores. With 200 modules of 354 KB, a neighbour had a p99 of 46 ms.
With 600, three runs had 230 to 284 calls/s, a p50 of 350 to 540 ms and a p99 of 860 to 994 ms. That is just within 1 s, so nothing was changed.
Such a cycle fills its blocks with loads, because its code exceeds the memory. `cycle_of_modules_beyond_the_memory_leaves_blocks_short` is the expected failure.
