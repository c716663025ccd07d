# backup-2: unchanged modules run out of fuel after a migration

**Found by** a model, as the tester "backup".

**Symptom.** A suspended invocation and a timer with ample fuel in version 1 failed with `OutOfFuel` in version 2.

**Cause.** Both versions prepaid for branches that were not taken, by different rules. Version 2 charged up to 2.4 times as much.

**Fix.** A transaction that returns pays for exactly the instructions that it has executed; `rewrite/metering.rs` has the
algorithm. Both releases charged at least that, at the same or higher prices. The exceptions are the
[empty block](leads-1-instructions-without-fuel.md), which optimizing compilers do not emit, a few loads beside a
`memory.grow`, which pay for the new size, and dirty lines, which version 1 counted with another window. Continuations hold no
fuel, and their format is unchanged.

**Tests.** `exactly_the_executed_instructions_are_paid_for` replaces `every_executed_instruction_is_paid_for`, whose inequality
is now an equality over more shapes of code. It also reruns each program with exactly that limit.
`trap_in_a_deep_recursion_pays_for_all_frames` covers the deferred charges.

**Cost.** More charges. In `--bench beryl` (test profile, the best of five runs on a loaded machine), baseline code takes 11% longer.
The slowest module of `--bench compile_time` loads in 1.4 s instead of 0.9 s, in one run of each. Beryl's methods use about a
sixth less fuel, so a full block has more of them.
