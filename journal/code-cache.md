# Compiled code on disk

**Problem.** Each start ran on Winch again, which costs 15% of a replica's CPU time, and each replica of a host compiled the same modules.
600 modules in one group got 12 calls/s, because each block compiled one.

## Decision

| Choice | Instead of | Reason |
|---|---|---|
| A checksum keyed with the executable, the module and the tier | A version number | Nobody has to remember a change of the rewrite or a fix of Wasmtime |
| Read and verify each file | `mmap` | A later read error or truncation would be a `SIGBUS`, or unverified code |
| One directory per host | One per replica | One job serves all, so a module is hot up to 8 times sooner |
| A quarter of the free space beyond 1 GiB | A reservation | The cache is empty before the disk is full |
| A stored module is charged a read, as far as the reported disks hold it | No charge | A replica with little memory would do unbounded work per block |

## Measurements

`experiments/many-modules`, with 4 replicas of one thread on a busy machine, in consecutive windows of 5 s. The 12 calls/s are from another
script with smaller modules; the earlier build refuses this module.

| Memory per replica | 20 modules, calls/s | 200 modules | 600 modules | Median of the neighbour with 600, ms |
|---|---|---|---|---|
| 1 GiB | 37,761, 38,787 | | 120, 134, 152 | 546 to 662 |
| 4 GiB | 38,337 | | 186, 228, 229 | 270 to 351 |
| 8 GiB | 22,516, 25,349, 28,918 | 11,764, 11,220 | 1,099, 1,181, 1,072 | 54 to 68 |
| 8 GiB, and idle instances count by their growth so far, as now | 22,274, 21,345, 27,299 | | 724, 430, 335 | 97 to 193 |

The machine code of 600 modules is 1.2 GB, so the first two rows read and validate a module for many calls. The guess for the third row was that it
recreated instances, which was wrong. The gain after a restart and from sharing was not timed; tests show only that nothing is compiled again.

## Charges that follow the reports

A profile of the steady state with 8 GiB had no load at all, and about one call per block. The list of stored modules counted each with the estimate of its memory,
about four times its file, against a quarter of the replica's share of the disk. On a shared disk the cycle exceeded that list, so calls were charged compilations that never ran.
The same binary did 10,289 to 15,937 calls/s as the only replica of its disk. Members now [report](../crates/ssc-execution/src/execution.md#reported-costs) the size of their code, and which modules they have in memory.

| Change, with 4 replicas of 8 GiB | Load average | 20 modules, calls/s | 600 modules |
|---|---|---|---|
| Before | 62 | 12,780 | 341 to 415 |
| The reported code size; only used modules are measured after a block | 150 | 8,370 to 10,688 | 3,372 to 3,452 |
| Modules in memory cost a quarter of a read | 55 to 71 | 11,545, 13,520, 18,405, 31,530, 21,424 | 8,775, 10,834, 10,690, 13,125 |

The medians of the last row are at 58%, against a target of half. A single replica, which no round trip limits, reaches 29%: 20,240 to 24,096 against 70,632 to 79,769.
Its 600 modules stay on Winch, and presumably miss the CPU caches. Less memory was not measured again.

Mapping the files would let the kernel keep only the code that runs. It stays rejected, because the replicas of a host share them, and a change in place would reach all of them unverified.

## A cheaper reload

A reload validated all functions again, only to compute the cost of the load, and registered their unwind tables. The file now ends with that cost, and has neither
those tables nor symbols. With 300 modules loaded, a reload of Beryl's profile module takes 1.2, 1.3 and 1.2 ms instead of 4.2, 4.7 and 4.6, for a charge of 0.85 million
(`cargo bench -p ssc-runtime --bench beryl`). The two changes were not timed apart. `module_from_the_cache_equals_the_compiled_one` holds the cost and the entry points.

`experiments/many-modules` ran once per build, with 4 replicas of 1 GiB at a load average of 46. The second build includes the [fix of the cache's accounting](bugs/porter-3-small-modules-leave-the-cache.md), which
makes 200 modules fit. The rates with 20 modules show the noise.

| Calls/s, and the neighbour's median | 20 modules | 200 modules | 600 modules |
|---|---|---|---|
| `bd435259` | 12,145; 12 ms | 547; 279 ms | 63 to 77; 1.3 to 2.1 s |
| Both changes | 5,780; 28 ms | 24,341; 6 ms | 361 to 432; 302 to 367 ms |

A cycle beyond the memory stays slow: each miss reads, hashes and copies 2 MB of code, of which a call runs a few percent.

## Next levers

- Compile only the functions that run.
- The estimate of garbage reads whole modules at each checkpoint, which took 14% of the CPU time with 600.
