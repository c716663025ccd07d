# Checking that the state in memory is stored

**Problem.** A retirement changed the trust record in memory and [did not store it](shrink.md#a-removal-that-was-not-stored). A member that restarted then computed another header.
The simulator needed a retirement, a restart and a later write of that record to notice. The group state has about 30 structures, each with its own writes.

**Invariant.** After every block, each field of `GroupState` equals the one that a restart loads, or is a cache whose entries equal the stored records, or is named as local.

| Option | Verdict |
|---|---|
| A stored-value type that marks itself dirty | No. It fits the few structures that are one record. The others are maps with a record per entry, deltas or derived sums, in which a wrong sum or a missed entry is the same bug. It would also change which blocks write |
| Restarting members more often | No. The execution tests already roll back before nearly every replayed block, and had not found it. A divergence shows only when the field is next used |
| Loading the state after every block in production | No. A load reads all invocations |
| Comparing with a fresh load in tests and simulations | Chosen. It fails in the block that causes the difference, and names the field |

`describe_fields!` destructures each structure without `..`, so a new field does not compile until it is classified. Structures without caches are compared by their `Debug` text, which
includes the fields that serde skips.

## Results

The check found no further difference in [3,780 new seeds](final-checks-version-4.md#simulator), nor in the execution tests, which also ran once with a check after every block.
At every 7th block, it added 19% of CPU time to a sample of those tests, in one run.

The original bug is the planted fault `unstored-trust-removal`. A test of a retirement finds it without any restart, and names `Moves.trust`. The simulator finds three others:

| Planted fault | First failing seed, and block |
|---|---|
| `unstored-second-slot` | 0, at block 25 |
| `unstored-source-usage` | 0, at block 10 |
| `unstored-cooldown` | 6, at block 73 |

## Wrong guesses

- The first version made simulations irreproducible. It visited the cached invocations in hash order, and its reads change the caches of the state tree, whose misses the replicas report.
- After every block, the execution tests with thousands of invocations take quadratic time. They check every 7th block, and the simulator one execution in 8.

**Limits.** A difference that a later write removes before the next check is missed. The row and query caches, the outbox and the state tree's own memory count as local;
the replays with other cache sizes cover them. That a local field changes no result is a claim, which those replays test only indirectly.
