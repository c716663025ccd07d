# ledger-1: timers that overwrite rows fill the disks

**Found by** a model, as the tester "ledger".

**Symptom.** 20,000 timers that each rewrote a row of 20 kB halted a group whose disks were 39% full.

**Cause.** Small transactions of timers were never refused, and a block ran so many that each flush exceeded the merge step.

**Fix.** The tasks of a block have a write budget. See [the pacing of writes](../full-disks.md#writes-that-are-never-refused).

**Test.** `timers_overwrite_values_no_faster_than_merges_remove_the_garbage` in `ssc-execution`.

**Cost.** A block writes about 1/576 of the free space, and at least a ninth of a flush, so such work takes more blocks on small disks.
