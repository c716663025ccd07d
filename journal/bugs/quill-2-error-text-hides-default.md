# quill-2: an untagged enum with `expecting` or a catch-all variant hides an omitted default

**Found by** a model, as the tester "quill". This is a fault in the fix of [rivet-4](rivet-4-untagged-enum-hides-default.md).

**Symptom.** An upgrade without options changed the default of an omitted struct from 19 to 7, in or below such an enum.

**Cause.** `{}` counted as the value of a field if an entry failed with an unknown error text, and `expecting` replaces the text.
An entry could also select the catch-all variant, whose `serde_json::Value` then counted as the type of the field. That made null the value of a lenient field too.

**Fix.** No error counts as evidence. `{}` is a value only if the field is decoded as a standard map, or encodes an entry as one. An encoded type counts only if it belongs to the same field of the same struct.

**Tests.** `empty_map_is_no_value_of_a_struct_for_any_error_text_or_catch_all_variant`, `null_is_no_value_of_a_field_that_is_no_option` and `omitted_standard_map_is_found`.

**Cost.** It refused an omitted empty map in a wrapper, and within a tagged enum one of which no candidate is an entry. That is [lintel-1](lintel-1-omitted-map-refuses-upgrade.md).
Decoding takes one comparison more for each field that is a map. That was not measured.
