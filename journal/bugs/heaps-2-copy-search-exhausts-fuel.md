# heaps-2: after the removal of a field, a write to a value of 20 kB runs out of fuel

**Found by** a model, as the tester "heaps". The fix of [evolve-3](evolve-3-unknown-fields-exhaust-fuel.md) introduced it.

**Symptom.** Crediting 50 accounts of one value failed with `OutOfFuel`.

**Cause.** The search for a copied collection hashed each pair of containers with equal sizes.

**Fix.** It hashes each container at most once, and looks the hashes up in an index.

**Test.** `search_for_a_copy_is_linear_in_the_changed_entries` counted 112 passes over the value before.

**Cost.** None. No attempt failed.
