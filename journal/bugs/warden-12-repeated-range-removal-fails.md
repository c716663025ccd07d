# warden-12: a range removal fails after many writes among dead rows

**Found by** a model, as the tester "warden".

**Symptom.** A removal failed with `LimitExceeded` if over 16,384 rows had been written among the rows of an earlier one that were not yet deleted.

**Cause.** Each such write splits a tombstone. Tombstones were disjoint, so the next removal had to rewrite them all.

| Option | Assessment |
|---|---|
| Let each write erase its dead neighbours | It only raises the limit, and takes fuel from deployed modules |
| Stop the service until its tombstones are fewer | It would wait for the erasure of any number of rows |
| A version in each row | It changes every stored row |
| **Further levels of tombstones** | Chosen. Level 0 has the format of version 4 |

**Fix.** A removal uses the lowest of eight levels in which its range has at most 12,288 tombstones. A row is dead if any level covers it, and a write splits each. The lowest level is erased first.

**Tests.** `range_can_be_removed_again_after_many_writes_among_its_dead_rows` was the expected failure. `range_deletions_match_an_ordered_map` also runs with limits of 0 and 1 tombstones, which reach the higher levels.

**Cost.** One more search per access while a service has tombstones, without fuel. With further levels, an access pays the search of each, and a write their records. The last level has the earlier limit.

Eight levels [stalled groups](gouge-2-levels-multiply-writes.md), so two remain.
