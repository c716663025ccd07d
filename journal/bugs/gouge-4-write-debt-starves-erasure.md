# gouge-4: on small disks, a large writer starves erasures, scrubs and moves

**Found by** a model, as the tester "gouge", in the fix of [write-debt](write-debt-stops-all-tasks.md).

**Symptom.** On disks of 1 GiB, one service overwrote 20 MB in a loop, and another one replaced its 1,500 rows with range removals. After 100 s a scrub had not ended, and those rows took 25 MB.

**Cause.** Small writers ran in the blocks that repay a debt, but all other paced work had a budget of 0 there. A busy debtor leaves one other block per transaction. These *stages* were affected:

- the erasure of dead entries, and its drain for a scrub or a move;
- the aborts and the removal of deleted services;
- the scrub of preimages;
- the copy of a move, and the conversion of its key expiries after the reserve;
- the expiry of queued calls;
- the timers, draws and leases of large invocations;
- the induction of calls without reserved space.

**Fix.** All ask `compute_stage_budget_bytes`. The stages get half of what the tasks leave of each repayment, which is at least an eighth of it. They all take their usual step in the same block, so none can take the share of another, and then wait until
that share has covered what the block wrote outside tasks. The other half reduces the debt. Like tasks, they wait while the memtable is full or the files exceed the disks.
Between two steps a drain still erases what the tasks have added, so it ends. It can raise the debt until then.

| Option | Large transactions until 30,000 to 38,000 rows are erased, removed with their service, scrubbed, moved | Verdict |
|---|---|---|
| No step in a repaying block | 16-17, 17-18, 9, 10 | The bug |
| A step in each block | 0 | The debt grows by 240 kB per block, of which each repays 10 kB |
| A share, without the drain between steps | not changed, not changed, 4, 4-5 | A service can add more than a step erases |
| A share, with that drain | 4-7, 5-7, 2, 2-5 | Chosen |
| A smaller step for each stage | Not built | Their budgets have different units, and one module or invocation exceeds any |

**Test.** `no_stage_starves_and_the_debt_falls_while_a_large_writer_renews_it` in `crates/ssc-execution/tests/execution/full_disks/stages.rs`, which gave these numbers. It covers the erasure, the drain and the removal.
With the tester's script, the scrub took 1.1 and 1.9 s on 1 GiB and 1.2 s on 400 MiB, and the rows took at most 112 kB. With 8,000 rows per update they took up to 9 MB on 2 GiB and 6 MB on 16 GiB: that exceeds the usual 2,000 entries per block.

**Cost.** While stages have work, a debt falls half as fast. One record, `StageDebt`.
