# lead-33: A value gets the result of the fallback probe of another type

**Found by** a model, by reading.

**Symptom.** One variant gained the default field `cents`, and another renamed a field of a flattened `Option` to `cents`. After a value of the
first, an invocation read one of the second as `None`, and committed.

**Cause.** The probes of [schema-3](schema-3-fallback-hides-misread.md) were cached by the depth and the keys of a map, which both variants share.

**Fix.** The cache key includes the Rust types, field names and tags on the path to the map.

**Test.** `variants_with_equal_keys_do_not_share_a_fallback_probe`.

**Cost.** One probe per type instead of one per set of keys.
