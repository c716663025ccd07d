# known-27: One service with cache misses raises its neighbours' latency to over 600 ms

**Status.** Reduced to the duration of one transaction by [reports of slow services](../slow-services.md). [pointer_chase_delays_neighbour.py](../../known-bugs/pointer_chase_delays_neighbour.py) still fails on a busy machine.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (slowdown). **Promise:** C30.
- **Steps:** A timer repeats a transaction with 700,000 dependent loads in 16 MiB, within its fuel limit.
- **Expected:** About 25 ms more per block for a neighbour.
- **Got:** A median of 605 and 695 ms for a neighbour's updates. The machine was shared (load 25 to 45 on 32 cores).
- **Runs:** 2 of 2. **Control** (the same code on 4 KiB; 57 ms): passes, 1 of 1.
- **Cause:** The fuel of a load, one unit per MiB of memory, is below the cost of a cache miss (journal/execution-model.md:58; the line in crates/ssc-runtime was not traced).
- **Documented:** Only in the journal.

**First attempt.** The scheduler already gives a long transaction one turn per block, so the only change that leaves fuel alone is a pause after it. It was emulated by raising the
delay of the timer from 1 to 400 ms. On a loaded machine, the median latency of the neighbour was then 532 ms instead of 697 ms, and the p90 1,260 ms instead of 1,397 ms;
the control had 141 and 185 ms (one run each).

**Second attempt.** A prototype charged the block and the service's queue with the fuel of a transaction times 1 + its memory size / 2 MiB, which is 9 here.
The fuel limit did not change. Two variants also paused a service after a charge above `max_block_fuel`, for 3 or 19 ns of block time per unit.
The script and its control ran twice each, with a counter of transactions, on a `quick` build and 32 shared cores at a load of 8 to 29.

| Variant | Neighbour's median, ms | Neighbour's p90, ms | Transactions/s with cache misses | Transactions/s of the control |
|---|---|---|---|---|
| Unchanged | 264, 384 | 502, 565 | 7.1, 6.7 | 49.9, 48.9 |
| Weight | 442, 474 | 654, 677 | 6.8, 6.6 | 46.4, 48.8 |
| Weight and a pause of 3 ns | 14, 15 | 127, 126 | 1.0, 1.0 | 1.0, 1.0 |
| Weight and a pause of 19 ns | 14, 15 | 15, 18 | 0.12, 0.12 | 0.12, 0.12 |

The weight alone is worse: the service still runs as often, and its charge now fills a block that the neighbour could have shared. A pause passes the script, but takes 98% of the throughput
of the control, which has no cache misses. A weight by touched pages was not built, because the control touches the same pages. No variant was kept.

**Why these failed.** A transaction cannot be divided, and the control uses the same fuel, so no rule that is based on fuel can slow one and not the other. Measured time
differs between replicas. Pricing each load as a cache miss would fail deployed modules with large memories at the fuel limit.
