# heaps-5: The removal of a field from the key struct of a stored map hides entries

**Found by** a model, as the tester "heaps". Version 2 has it too.

**Symptom.** Two keys of a `BTreeMap` differed only in a removed field. The upgrade was accepted, the map read as one entry, and a write to it trapped.

**Cause.** The formats accept each removal of a field, and the round trip of the SDK reports dropped duplicates only for a list.

**Fix.** If the new format may skip a field within a map key or a set element, the group removes the skipped fields from each stored value and compares
the keys of each map and the elements of each set. Equal ones refuse the upgrade, and so does a value that it cannot compare. It checks the writes of a
resumed invocation in the same way. The group does this itself, in one pass and for a module of any SDK, because the round trip pairs changed keys in quadratic time.

**Test.** `field_of_a_key_is_removed_exactly_if_no_keys_collide`, for ordered and hashed maps and sets, nested keys and nested maps.

**Cost.** Such an upgrade reads all values of the field within 300 million fuel. With more data, it needs `--unchecked-field` or `--force`.

**Limit.** The comparison is by encoding. For keys that become equal otherwise, see [shapes-2](shapes-2-converted-keys-collide.md).
The formats of the SDK of version 2 show no sets, so only its round trip checks those.
