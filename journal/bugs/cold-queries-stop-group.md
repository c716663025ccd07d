# cold-queries: public queries of uncached rows stop a group

**Status.** Open.

**Found by** a model, in a single run of version 3 on a busy machine.

**Symptom.** While clients send public queries that each read 100 uncached rows, another service of the group waits 4 to 15 s, and the group reports no quorum.

**Cause,** by reading. `prefetch_state` overlaps four misses per task, the other reads are serial, and a miss costs no budget.
