# waits-1, pressure-5: scheduled timers fill the disks of all members

**Found by** two model testers, on real processes of version 4 with disks of 512 and 600 MiB.

**Symptom.** About 200 timers with retries or intervals and arguments of 1 MB fill all disks within seconds. The group stops until an operator adds space.

**Cause.** The group rewrites such a timer before and after each run, outside any transaction, and did not count those bytes. So neither the write budget of a block nor the write debt saw them, and the garbage outran the merges. Each writer had to count its own bytes, and those of invocation records, draws and leases did not either.

**Options.**

| Option | Why not, or why |
|---|---|
| Count the size in `replace_timer` | It leaves the other writers, and the next one |
| Store the argument once | A new record for exports, moves and upgrade scans, and the same gap |
| Count only what the tree measures | Calls, suspensions and replies reach the tree at the end of a block, but must be refused before |
| Add what the tree measures beyond the announced bytes | Chosen |

**Fix.** After each task, the block counts the bytes that the tree has received and the task has not announced, so they end the block's tasks like any other write. At its end the block does the same for all phases, and what exceeds one write budget becomes debt. That budget stays exempt after the reserve, because a block that only repays debt writes its own records too.

**Test.** `scheduled_timers_rewrite_their_arguments_no_faster_than_merges_remove_the_garbage` reaches a state of 33.9 MB on disks of 32 MiB without the fix. It passes with the step at the end of the block alone. Tests and the simulator also assert for each block that the tree has received no more than the block has counted. That holds by construction, so it only catches a write that a later change puts after the last step.

**Cost.** Two reads of a counter per task. A run counts its argument twice, although the memtable keeps one copy, so large timers on small disks run half as fast as one-shot timers that set their successors.
The debt delays all services: beside 144 timers of 1 MB per second on disks of 600 MiB, one update of a neighbour took 7.1 s on a busy machine.
