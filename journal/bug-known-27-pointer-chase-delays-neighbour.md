# known-27: One service with cache misses raises its neighbours' latency to over 600 ms

**Status.** Open. [pointer_chase_delays_neighbour.py](../known-bugs/known/pointer_chase_delays_neighbour.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (slowdown). **Promise:** C30.
- **Steps:** A timer repeats a transaction with 700,000 dependent loads in 16 MiB, within its fuel limit.
- **Expected:** About 25 ms more per block for a neighbour.
- **Got:** A median of 605 and 695 ms for a neighbour's updates. The machine was shared (load 25 to 45 on 32 cores).
- **Runs:** 2 of 2. **Control** (the same code on 4 KiB; 57 ms): passes, 1 of 1.
- **Cause:** The fuel of a load, one unit per MiB of memory, is below the cost of a cache miss (journal/execution-model.md:58; the line in crates/ssc-runtime was not traced).
- **Documented:** Only in the journal.

**Attempt.** The scheduler already gives a long transaction one turn per block, so the only change that leaves fuel alone is a pause after it. It was emulated by raising the
delay of the timer from 1 to 400 ms. On a loaded machine, the median latency of the neighbour was then 532 ms instead of 697 ms, and the p90 1,260 ms instead of 1,397 ms;
the control had 141 and 185 ms (one run each).

**Why it stays open.** A transaction cannot be divided, and the control uses the same fuel, so no rule that is based on fuel can slow one and not the other. Measured time
differs between replicas. Pricing each load as a cache miss would fail deployed modules with large memories at the fuel limit. A fix needs a deterministic model of
the cache in every load, which was not built.
