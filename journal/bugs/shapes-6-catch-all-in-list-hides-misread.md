# shapes-6: In a list, a catch-all variant hides a misread of a resumed invocation

**Found by** a model, as the tester "shapes". Version 2 has it too.

**Symptom.** After `amount` became a `u64`, a suspended invocation read the second element of a list of `Priced | Other(map)` as `Other`, and committed.

**Cause.** A name is probed in its first element only. That one was read correctly and had an omittable `tip`, which the check took as proof that the
earlier module had not used the catch-all.

**Fix.** If the earlier module reads some occurrences of the name, only sibling fields that are never omitted count as such proof.

**Test.** `list_is_misread_exactly_if_one_of_its_elements_is`, over 512 lists.

**Cost.** No further probe. Serde reports no omitted field beside a flattened one, so that limit of [rollout-6](rollout-6-flattened-map-hides-misread.md) applies here too.
