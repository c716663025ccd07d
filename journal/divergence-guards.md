# Guards against divergence

## The problem

Two optimizations that were meant to change only the time made honest replicas diverge: the query cache ([rows-1](bugs/rows-1-cached-query-diverges.md)) and the workers
([rows-2](bugs/rows-2-hook-effect-adopted.md)). Tests compared headers across caches and threads, but only for the calls of the SDK's test service, and a wrong result had to reach a header to show.

## Each reused result runs again

With `Executor::set_block_checks`, which the execution tests and the simulator turn on, each hit of the query cache and each result of a worker is compared with an exact run.

| Option | Why not, or why |
|---|---|
| Execute each block twice | The rollback empties the query cache, so it would never hit |
| Run the task on the storage of its service | That discards the later results of the turn, which are then never adopted |
| Run it on a copy of the committed writes, without cached rows | Chosen. The outcome, the cost, the writes, the other effects and the slots must be equal |

## Every import in every context

`all_imports` generates its guest from the runtime's table of imports. The argument of a request is a program, so the seed chooses the imports of the hook, the method, and the calls and timers
that it starts. The guest logs a marker that the argument does not contain, and the test fails unless all 40 imports have started in all 10 contexts. It learns which imports a query may call by trying each.
Its blocks then run on 8 further executors and in a replay with forks and restarts. A run takes about 15 s.

| Planted fault | First version | Now |
|---|---|---|
| The effect of a hook is adopted (rows-2) | Found | Found in 1.4 s |
| The cache predicts the read limit (rows-1) | Missed | Found in 0.4 s |
| The cache ignores the end of an erasure | Found | Found in 6 s |

The first version mixed all imports in each query, and most of those make it uncacheable. Now half of the queries only read rows. The schema query is no context, because its argument is fixed, and no draw gets its value.

## A second execution

A replica whose header differs from a certificate rolls back, loads its state again with empty caches, and executes the block on one thread. It halts only if that header differs too. Compiled modules and
the block cache of the state tree stay. The alert fires either way. The count is an entry of `queues`, because the layout of the details is released. The simulator, the replica tests and the end-to-end tests fail if a repetition succeeds unplanned.

The descendants of that block get new headers too. Consensus keeps the first header of each block, so it signs no second one, and a later view certifies them if too few other members do.
That record is in memory. After a restart a replica may sign another header for a block, as before, if its first was wrong.

A second execution cannot help in two cases:

- The replica has missed the certificate of the block, and has applied it under that of a descendant. It notices the difference only there, and halts. Waiting would keep all blocks up to the next certificate uncommitted.
- No header has a quorum, so no certificate says which is right. `ssc status` then asks the members for their uncertified headers, and names the block, the differing part and the members with each result.
