# fields-5: records-3 remains for an array, a map, and a struct that accepts null

**Found by** a model, as the tester "fields".

**Symptom.** A write made an array, a map, or a struct that accepts null equal to its default. `skip_serializing_if` omitted it, and
all its unknown data was erased.

**Cause.** Only a struct, tuple or variant was checked, and each one that decoded from null counted as an `Option`.

**Fix.** An omitted field decodes as its default. That is a removal only if the default is the `None` of a value that was serialized
as `Some`, or an empty collection.

**Test.** `omitted_container_is_removed_only_if_it_is_none_or_empty`.

**Cost.** Up to three probes per such field.
