# census-3: one block loads all suspended invocations, and exceeds the memory of every replica

**Found by** a model tester, on real processes of version 4 with 1 GiB of memory.

**Symptom.** A paused service resumes, and answers one call of each of 320 fan-outs with 16,000 results. Each replica exceeds its memory, and again after each restart.

**Cause.** The cache of invocations was bounded only at the end of a block. The budgets of [pressure-2](pressure-2-uncharged-invocation-loads.md) do not help, because all responses are in one stream message.

**Fix.** The table bounds itself, so it covers every phase. Once the changed invocations of a block have 1,048,576 slots, it writes them as the end of the block would. That count depends on no cache. Any load beyond 16 MiB evicts the unchanged entries, which changes no result. A resumption now pays for its load like a completion.

The first version wrote at 262,144 slots, and had a flaw: responses that alternate between more invocations than fit would each load one. The concurrent fan-outs that the default credits permit now fit. Beyond the free slots of a block, its responses
are also delivered by invocation, and so is each report of a worker.

**Test.** `alternating_responses_of_one_message_load_each_invocation_once` fails without that order. `cache_stays_bounded_within_a_block_that_changes_many_large_invocations` fails without the fix. Ordinary tests never reach the threshold, so the execution tests, except those of full disks, also ran once with both bounds at 0. Each response then loads its whole invocation, so two tests that count work failed.

**Cost.** An invocation that changes before and after such a write is loaded and written twice in its block.
