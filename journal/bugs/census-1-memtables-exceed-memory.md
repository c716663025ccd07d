# census-1: large transactions exceed the memory of every replica

**Found by** a model tester, on real processes of version 4 with 1 GiB of memory and a large disk.

**Symptom.** Six services write 20 MB per transaction. Each replica exceeds its memory, and again after each restart.

**Cause.** Checkpoints are at least 9 blocks apart, and a block can write about 60 MB. The only limit on the memtable was a fraction of the free disk space, which is 4 GB on a disk of 141 GB.

**Fix.** A block starts no task while the memtable has 64 MiB, or twice `flush_bytes` if that is more. The size is replicated state, and a checkpoint is then due, so at most 8 blocks wait for it. A cap on the write budget of each block would also count calls and suspensions that never reach the tree, and so slow large fan-outs.

**Test.** `memtable_is_bounded_on_unlimited_disks` reaches 160 MB without the fix. On real processes, the original load now peaks at 377 MiB instead of 1,094 (one run).

**Cost.** While blocks write over 7 MB each, all tasks wait for up to 8 short blocks per checkpoint.
