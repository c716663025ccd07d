# shapes-2: An upgrade merges map keys that an alias or a conversion makes equal, also in a timer

**Status.** Open. [converted_keys_collide.py](../known-bugs/evolve/converted_keys_collide.py) is expected to fail.

**Found by** a model, as the tester "shapes". This is its report; the cause comes from reading the code.

- Loss and wrong answer, rank 1. Promise: S22; docs/services.md, Timers and queued calls (may not change a value or drop duplicates).
- **Steps:** store `{Bonus: 100, Promotion: 7}`; upgrade to `#[serde(alias = "Bonus")] Promotion`.
- **Expected:** a refusal. Got: it reads as 7, and writes trap. A timer with that argument runs with 7, so 100 is lost for good.
  Version 2: same totals, but the write succeeds. The journal of heaps-5 admits the stored alias case; README does not, and neither names timers or conversions.
- **Cause:** `count_lost_entries` reports no `DROPPED_DUPLICATES` for a map that shrinks, and `find_unread_value` ignores smaller losses of non-opaque types.
- **Also:** `lower` (a lowercasing `from = "String"` key, stored and in a timer); `nullkey` (confirms the lead in journal/leads.md: keys that differ in an absent
  and a null field pass `has_equal_keys` of 233d60c1, and 107 reads as 7).
