# quill-4: beside a large writer, the erasure falls behind small writers

**Found by** a model, as the tester "quill". It is the rest of [gouge-4](gouge-4-write-debt-starves-erasure.md).

**Symptom.** On disks of 400 MiB, one service overwrote 20 MB in a loop, and two others replaced their 1,000 rows with range removals. Their 72 kB of rows took 24 MB after 40 s, and kept growing.

**Cause.** Small writers may take 3/4 of a repayment, and the stages get half of the rest. Deleting a small row costs as much as writing it, so the erasure fell behind once they took a third. Only a scrub or a move drained the excess.

**Fix.** Between two steps of the stages, a service with dead entries runs no task (`is_waiting_for_repayment`). So the erasure takes a step in each block that runs it, as without a debt.
The exceptions are the step of a scrub that drains dead entries, and the member that a move drains: the drain erases what their tasks add.

| Option | Keys after 200 blocks, with updates of about 425, 575 and 725 rows | Updates | Verdict |
|---|---|---|---|
| No wait | 21,600, 57,900, 89,200 | 192, 195, 195 | The bug |
| Wait for the next step | 770, 1,060, 1,380 | 62, 47, 38 | A scrub exceeded the 3 large transactions of gouge-4's test |
| The same, except during a drain | Not measured again: this load has no drain | | Chosen |
| The stages get as much as the tasks take | Not built | | By calculation, the debt grows once tasks take 5/8 of a repayment |

**Test.** `erasure_keeps_up_with_a_small_writer_while_a_large_writer_renews_the_debt` in `crates/ssc-execution/tests/execution/full_disks/stages.rs`. The table has its load, on 128 MiB.
With the tester's script and 1,000 rows, the two services stored 8.2 MB after 30 s without the fix, and at most 145 kB with it.

**Cost.** While blocks repay a debt, a service with dead entries runs only as often as the stages take a step, however little it writes. In the table, that is every third to fifth block, and smaller disks have fewer steps. No format changes.
[lintel-2](lintel-2-erasing-service-is-refused.md) has since limited that wait to services that grow.
