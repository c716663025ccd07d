# closing-1: an array that becomes a `Vec` is refused beside a map with struct keys

**Found by** a model, as the tester "closing". The fix of [heaps-5](heaps-5-map-keys-collide.md) introduced it.

**Symptom.** With 10,000 values, the upgrade was refused for keys that "lose a struct field", although they were unchanged.

**Cause.** A list and a tuple counted as containers whose elements cannot be paired, so the group scanned all keys and ran out of fuel.

**Fix.** That pair is exempt, because the comparison of the formats pairs its elements.

**Test.** `tuple_that_becomes_a_list_merges_no_keys` in `ssc-execution` failed before.

**Cost.** None. No attempt failed.
