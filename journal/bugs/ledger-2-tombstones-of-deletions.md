# ledger-2: deleting long keys fills a full group

**Found by** a model, as the tester "ledger".

**Symptom.** Removing 708,000 keys of 408 bytes halted a full group.

**Cause.** A tombstone is as large as its key, and nothing counted or delayed it.

**Fix.** Keys count against the write budget, and tasks wait while the merges catch up. See [the pacing of writes](../full-disks.md#writes-that-are-never-refused), also for the attempt that failed.

**Test.** `tombstones_of_long_keys_wait_for_the_merges` in `ssc-execution`.

**Cost.** On small or full disks, all updates of the group wait for a few checkpoints after a large transaction.
