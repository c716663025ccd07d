# Cold state: overlapping and budgeting the reads that wait for the disk

**Problem.** With a cache of a twentieth of the state and reads of 500 µs, Beryl missed the objective at 1x, and public queries of 100
uncached rows held a neighbour for 4 to 15 s. The prefetcher overlapped four misses per task, and a miss cost no budget.

**Roofline.** A disk that serves 32 reads of 500 µs at once delivers 64,000 reads/s. One transaction with 100 dependent reads takes 50 ms.

**Design.** [execution.md](../crates/ssc-execution/src/execution.md#disk-reads) describes it. Rejected by reasoning only: running a task again
after each miss (quadratic), coroutines with io_uring (Wasmtime keeps its activations per thread), and a static read budget (it slows warm groups).
