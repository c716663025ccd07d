# plumb-3: the erasure for a move or a scrub stops a group

**Found by** a model, as the tester "plumb".

**Symptom.** A service wrote among the rows of its range removals while it moved. A neighbour's update waited for 35 s to over 200 s.

**Cause.** The erasure of a block is one transaction. For each tombstone it searched each level from its first key, and so passed all tombstones that it had
already deleted. The cost was quadratic in the budget, which for a move or a scrub grows with the writes of the block.

An export had the same mistake. Each page, and the erasure of each block, passed the preimages of all tombstones that were newer than the snapshot, and
the erasure did so without a charge.

**Fix.**

- `erase_dead_rows` has the loop, and continues each search at the last tombstone. Its results are unchanged.
- The absence of a tombstone is saved under a key outside the levels. `remove_dead_rows` seeks from row to row, so it visits at most two tombstones per row and level.
  It still reads the absences that version 4 has saved, so no record needs a conversion.

Markers in the state tree cannot be charged, because the time of their merge is not deterministic. The tree passes each once, and then skips it by its cache of empty
ranges, which does not depend on the row cache. A restart or a rollback empties that cache, and costs one more pass.

**Tests.** `erasure_and_accesses_pass_deletions_in_proportion_to_their_charge` counts the passed deletions of erasures, gets and scans, with one and three levels and three sizes of
the row cache. `export_visits_each_later_tombstone_at_most_once` counts the entries that the pages visit.
`export_continues_after_an_upgrade_during_an_erasure` starts an export with the binary of version 4, and reads it after the upgrade, after the erasure and after a scrub. It found no defect, and fails if either reader ignores
the absences of version 4.

**Cost.** A page of an export takes 16 seeks, and two more per tombstone among its rows. The first write of a tombstone during an export takes one more get.

**Result.** With the fix of [plumb-5](plumb-5-searches-pass-empty-pages.md), the neighbour waits at most 1.2 s instead of 36 s, and 1.4 s instead of over 200 s (one run each, on an overloaded machine).
Without that fix it waited 5.7 s.
