# Concurrent handoffs exceeded the memory of every replica of their source

**Found by** the model tester "census".

**Symptom.** Five services with 60 MB of timers each moved at once. The replicas of the source reached 1,200 MiB, against about 500 MiB for one move after the other, and again after each restart.

**Cause.** The limit of 64 MiB held for each handoff, and one block handed off every move that was ready. The memory has several copies of each.

**Fix.** The limit also holds for the unconfirmed handoffs of a source together. A move compares the reservations, so one that waits reads nothing. A limit per block alone would have put them into consecutive blocks, and so into one memtable.
Handoffs of up to 256 KiB never wait, and one to an unavailable group does not count, so an outage blocks no other move.

A destination had the same gap for handoffs from several sources. It now defers the last fragment of one while its unflushed writes exceed a bound [that tasks do not reach](anvil-2-deferred-handoff-blocks-stream.md). On real processes, five sources of 60 MB took only 482 MiB
there without this, because their fragments ended in different blocks. Only the test below showed three installations in one block.

**Tests.** `source_hands_off_no_more_than_one_handoff_may_hold` and `destination_installs_no_large_handoff_while_handoffs_fill_its_memtable`. Both fail without the fix.

**Cost.** Large handoffs of one source take turns. If other handoffs fill the memtable of its destination, a handoff above 1 MiB and the calls behind it wait for the induction timeout, 1 s at first.
