# terminal-1: map keys that their opaque values repeat were merged

**Found by** a model, as the tester "terminal". The fix of [recheck-9](recheck-9-flattened-field-aborts-invocation.md) introduced it.

**Symptom.** A module that lowercases keys read `{"Ann": {payer: "Ann", ..}, "ann": ..}`, whose values are a tagged enum. A resumed invocation settled 7 of 107 and
committed. An upgrade to such a module was accepted, and a pending timer settled 100 of 200.

**Cause.** The group counted the entries of no map from texts to opaque values, because a struct with a flattened field has that format too.
The SDK, which also checks the maps within an opaque type, took the text in the value for the unchanged key.

**Fix.** Such a struct is encoded without a length, so the entries of the other maps count again. If such a struct loses keys, the module decodes it with other
names for them. A flattened map then keeps the entries, which shows a merge, whereas unknown fields are still skipped. The SDK subtracts the occurrences
of a key in its value. No attempt failed.

**Test.** `merged_keys_of_a_map_with_opaque_values_are_found_exactly` and `merged_text_keys_of_an_opaque_type_are_misread` fail without the fix.

**Cost.** One more round trip of a value in which a module skips a field of such a struct.

**Limit.** The probe of a flattened map ignores entries that are null, `false` or empty, which `skip_serializing_if` may omit, and fails if the key type rejects the other names.
