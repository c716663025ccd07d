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

**Second fix.** The responses of one block, a report of a worker, grants of credit and signals cannot stop in the middle, so they still loaded every large invocation that they touched.
Now the eviction of a large invocation leaves a *partial* entry with its open calls, waits for credit and timed waits, and so do a restart and a rollback. A completion changes that entry and writes a delta.
It is only a cache, so the charges are unchanged. One rule has changed: a block rewrites the bases of large invocations with 64 deltas only up to 131,072 slots, because they can all be due together.

| Option for these events | Why not |
|---|---|
| Induct a part of a message | A group would hold effects beyond its inducted index, on which the cut of a backup relies |
| Store the remainder | Moves, exports and repairs would have to know it, and a report cannot be continued |
| Pages | A response would rewrite a page instead of adding to a delta, and the responses of a fan-out are scattered over all pages |
| Charge nothing for a partial entry | The charge must not depend on the cache, and beyond its bound the loads would be free |

**Not bounded.** The partial entries take at most 64 MiB by their estimate, which is about 350,000 slots and exceeds the default credits. Further timed waits of large invocations cause loads as before.
The charge can still make a block refuse the requests of workers, which retry.

**Tests of the second fix.** `block_bounds_the_loads_for_responses_to_large_invocations` was the expected failure. It counts the decoded slots instead of the fuel, and allows none.
`signal_loads_no_large_invocation` and `reports_of_a_worker_load_few_large_invocations_per_block` cover the other events.

**Test.** `due_sleeps_of_large_invocations_take_turns_and_delay_no_other_service` fails without the fix: a block that loads all invocations uses 2,295 fuel.

On real processes, a block of the original load now takes 27 ms of CPU time, and a neighbour waits at most 0.3 s (one run on a busy machine).

**Cost.** One lookup in a usually empty map per due sleep, draw and lease.
