# A move into a group with many writes blocked its stream

**Found by** the model tester "anvil", in the unreleased fix of [census-2](census-2-concurrent-handoffs.md).

**Symptom.** While the destination wrote 10 to 15 MB per transaction, a handoff of 3 MB took up to 33 s, and calls between other services were refused with `GroupUnavailable`.

**Cause.** The destination deferred the last fragment of a handoff at twice `flush_bytes` of unflushed writes, which ordinary tasks reach in many blocks. The puller repeated it with a growing timeout, and each attempt
had to hit one of the other blocks.

**Fix.** The bound is four times the size at which tasks stop, so 128 to 256 MiB by default. Only concurrent handoffs from several sources reach it, and the next checkpoint ends that.
Deleting the bound would leave the memory proportional to the number of sources. A bound per block would let consecutive blocks fill one memtable.

**Tests.** `destination_defers_no_handoff_for_a_memtable_that_tasks_can_fill` fails without the fix, and `destination_installs_no_large_handoff_while_handoffs_fill_its_memtable` without the bound.

**Cost.** Handoffs can fill a memtable with that bound plus one handoff.
