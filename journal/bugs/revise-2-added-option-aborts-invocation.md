# revise-2: A new `Option` field aborts a suspended invocation

**Found by** a model, as the tester "revise". It was a regression of the fixes of [types-3](types-3-catch-all-variant-hides-misread.md) and
[deploy-2](deploy-2-opaque-rename-while-suspended.md).

**Symptom.** A suspended transfer lost its refund after (a) a struct with a flattened map within a catch-all enum gained a field, or (b) a struct with a
`skip_serializing_if` field gained a flattened struct.

**Cause.** (a) The probe reached the catch-all, although the earlier module had read the right variant. (b) serde reports no omitted field beside a flattened one,
so the unchanged field seemed removed.

**Fix.** (a) It is a misread only if the earlier module lacks each name that the probe loses. (b) Omitted fields are not compared beside a flattened field.

**Test.** `new_field_beside_a_flattened_map_is_no_misread_within_a_catch_all`, `new_flattened_struct_is_no_misread_beside_an_omitted_field`, and
`value_is_misread_exactly_if_it_has_a_renamed_name`, which no longer exempts the flattened `Option`.

**Cost.** An omitted field that is renamed while its struct gains a flattened field is not detected. That is part of [rollout-6](rollout-6-flattened-map-hides-misread.md).
