# known-21: A service that calls 60 services with distinct modules in turn slows its whole group

**Status.** Open. [module_cycle_delays_neighbour.py](../known-bugs/known/module_cycle_delays_neighbour.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (slowdown). **Promise:** C30.
- **Steps:** Create 60 services from distinct copies of examples/modules/value-service.wasm (428 kB). A timer sends one call per 20 ms to the next one (of a method that it lacks).
- **Expected:** About 25 ms more per block for a neighbour.
- **Got:** The median latency of a neighbour's update rises from 23 to about 400 ms. With 110 modules of 189 kB, it rose from 20 to 109 and 135 ms. The machine was shared.
- **Runs:** 2 of 2. **Control** (60 services with one module; 24 and 23 ms): passes, 1 of 1.
- **Cause:** modules.rs:16: the cycle exceeds the LRU cache, so blocks compile modules.
- **Documented:** execution.md:232.

**Attempt.** The only change that leaves fuel alone is to space the loads of a service in time. It was emulated by raising the interval of the timer from 20 ms to 1 s. On a
loaded machine, the median latency of the neighbour was then 583 ms instead of 1,744 ms, against about 40 ms without the service, and the maximum 1.2 s (one run each, with a module of 607 kB).

**Why it stays open.** The load is already charged to the share of its service, but one compilation cannot be divided, and takes longer than the promised delay.
A larger cache or another eviction order only changes the number of modules that is needed. A fix has to keep compiled code on disk, or to compile outside of blocks
and delay the call by a rule on which all replicas agree. Neither was built.
