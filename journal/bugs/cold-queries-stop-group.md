# cold-queries: public queries of uncached rows stop a group

**Status.** Fixed by [overlapping and budgeting the reads](../cold-state.md), except for the first blocks of a flood and for gets that depend on each other.

**Found by** a model, in a single run of version 3 on a busy machine.

**Symptom.** While clients send public queries that each read 100 uncached rows, another service of the group waits 4 to 15 s, and the group reports no quorum.

**Cause,** by reading. The prefetcher overlapped four misses per task, the other reads were serial, and a miss cost no budget.
