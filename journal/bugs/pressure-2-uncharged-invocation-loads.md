# pressure-2: sleeps of invocations with many handles stall their group

**Found by** a model tester, on real processes of version 4.

**Symptom.** 236 invocations with 16,000 results and 250 sleeps each make every block take 0.5 s of CPU time for almost no fuel.

**Cause.** Completing one slot decodes its whole invocation. Nothing charged or bounded that, and the cache of 16 MiB holds six such invocations.

**Options.**

| Option | Why not, or why |
|---|---|
| Store the slots in pages | It makes a completion constant, and would end this whole kind. But moves, exports and diagnostics read the record, and it needs a conversion |
| Keep only the pending slots in memory | Pending sleeps cause the same, and take up to a quarter of `max_suspended_bytes` |
| Stop firing timers at a budget | The timers of neighbours wait behind them, and 59,000 sleeps need 59,000 loads of 2 ms |
| Charge each load, postpone only the services of large invocations, and end all due sleeps in one load | Chosen |

**Fix.** Every completion passes one function, which charges 100 fuel per slot for the first change of an invocation in a block. The first 65,536 slots of a block are free, because the cache holds them, so ordinary fan-outs pay nothing.

The table knows the slot counts of the suspended invocations with over 64 slots. Timers, draws and leases each load those for at most an eighth of `max_block_fuel`, and none while the block may not write. The other timers of a postponed service wait, and those of other services pass them. A loaded invocation of such a service also ends its other due sleeps, as long as it stays suspended, so no task changes its order. The expiry of waits for credit stops at the same amount. So did the induction of responses, which [stalled streams](anvil-1-fan-outs-stall-stream.md).

**Not bounded.** The responses of one block, one report of a worker and the grants of credit are charged, but cannot stop in the middle. So a block with responses to hundreds of large invocations still takes as long as before. An expected failure in `slot_loads` shows it.

Inducting a part of a message would let a group hold effects beyond its inducted index, on which the cut of a backup relies. Storing the remainder avoids that, but must precede the later messages of moves, and was not tried. Pages would end it too.

**Test.** `due_sleeps_of_large_invocations_take_turns_and_delay_no_other_service` fails without the fix: a block that loads all invocations uses 2,295 fuel.

On real processes, a block of the original load now takes 27 ms of CPU time, and a neighbour waits at most 0.3 s (one run on a busy machine).

**Cost.** One lookup in a usually empty map per due sleep, draw and lease.
