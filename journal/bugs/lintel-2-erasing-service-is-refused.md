# lintel-2: an erasing service refuses small overwrites on small disks

**Found by** a model, as the tester "lintel", in the fix of [quill-4](quill-4-erasure-lags-small-writers.md).

**Symptom.** On disks of 512 MiB beside a large writer, a service removed 100,000 rows. Its 150 clients got 624 to 3,310 refusals in 15 s, and 0 to 10 before that fix.

**Cause.** `is_waiting_for_repayment` held every task of an erasing service between two steps of the erasure, also if it added nothing to erase.

**Invariant.** From one step to the next, the services with dead entries together grow by no more than in the block of the step, or by 8 KiB and one task. A step erases at least four times those 8 KiB, and each service gets a whole step in its turn.

**Fix.** `StageDebt` records that growth in the state, and those services wait only once it has reached 8 KiB. A service that got only the rest of a step keeps its turn in `erase_dead_entries`.

The table has the highest key counts of three seeds, for two services that insert about 240 rows per update and remove all in every eighth:

| Option | Blocks 0 to 150 | Blocks 960 to 1,110 | Updates of each service | Verdict |
|---|---|---|---|---|
| Always wait | 4,500 | 4,500 | 1,000 and 175 | The bug |
| Never wait | 9,700 in block 32 of one seed | Not run | | quill-4 |
| Wait after a removal | Not built | | | By calculation, insertions without a limit and one removal per step outgrow the erasure |
| Wait after 8 KiB of growth | 7,800 | 18,400 | 980 and 275 | Unbounded: one service took most of each step, and the other lost its turn for the rest |
| The same, and it keeps its turn | 4,500 | 4,700 | 620 and 550 | Chosen |

The tester's script ran alternately, three times each, at a load average of 130 to 160 on 32 cores:

| Build | Refusals | Replies of the service | Replies of a neighbour | Stored after 15 s |
|---|---|---|---|---|
| Before | 2,262, 1,618, 1,699 | 3,158, 4,967, 3,851 | 105, 130, 120 | 3 MB or less |
| After | 261, 45, 0 | 3,962, 4,812, 8,330 | 21, 35, 54 | 24 to 32 MB |
| After, without a removal (two runs) | 0, 0 | 5,777, 11,021 | 44, 75 | 54 MB |

The script fails above 100 refusals. The run with 261 had them all in its first 5 s, when the neighbour waited up to 1.8 s too.

**Tests.** `small_overwrites_keep_their_rate_during_an_erasure_beside_a_large_writer` had 2 of 59 updates without the fix. `erasure_keeps_up_with_insertions_between_rare_removals` has the load of the first table, and replays it with restarts.

**Cost.** The blocks now run the updates that were refused, so on a busy host the erasure and the neighbours get fewer blocks. The record `StageDebt` of version 5 has a second number.

**Limit.** The 8 KiB are shared. So an erasing service still waits if it inserts more than that per step, or if another erasing service does.
