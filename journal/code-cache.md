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

**The target, half the rate of 20 modules, is missed.** The machine code of 600 modules is 1.2 GB, so the first two rows read and validate a
module for many calls. The guess for the third row was that it recreated instances. The last row refutes that, or was disturbed by other load.
The gain after a restart and from sharing was not timed; tests show only that nothing is compiled again.

## Next levers

- Store the parsed module too, so that a reload does not validate it. Its charge is low for that time.
- Report memory through blocks. Until then the charge allows about 65 such modules per block beyond the resident ones, whatever the memory.
- Compile only the functions that run.
