# types-5: New optional fields abort an invocation that reads 200 contacts

**Found by** a model, as the tester "types".

**Symptom.** `Aborted` for a misread, after an upgrade that only added four `Option` fields.

**Cause.** The fix of [schema-3](schema-3-fallback-hides-misread.md) decoded the whole value per new field and set of keys, and ran out of fuel.

**Fix.** A probe keeps one element of each enclosing collection with more than 32, if that shorter value round-trips unchanged.

**Test.** `fallback_probes_decode_one_element_of_a_large_collection`.

**Limit.** The value is still parsed once per set of keys. A check that runs out of fuel still aborts the invocation.
