# piston-4: the heap of cached modules exceeds the memory of a replica

**Found by** a model, as a lead of the tester "piston".

**Symptom.** With 800 modules that each declare 500 distinct function types of 40 values, a replica with `--memory-bytes` of 1 GiB had 2,075 MiB of anonymous memory, and grew further with each module.

**Cause.** The cache counted the machine code of a module, here 336 KiB, but not the heap in which the engine keeps its types, here 1.4 MiB and more.

**Fix.** The cache also counts an upper bound of that heap, from the numbers of types, values, entry points, functions, globals and table elements. No result depends on it.

**Test.** `estimate_covers_the_heap_that_a_module_keeps` compares the bound with the allocations of seven extreme modules. On a real replica, the same 800 modules take 445 MiB, and the samples on the way had at most 490.

**Cost.** A module counts 16 KiB more, and 32 bytes per function, so a full cache holds slightly fewer.
