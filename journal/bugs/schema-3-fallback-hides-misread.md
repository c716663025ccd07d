# schema-3: A suspended invocation reads a renamed field as a fallback, and commits

**Found by** a model, as the tester "schema".

**Symptom.** After a rename with an alias, the invocation read an order of 500 as a later untagged variant or a flattened `None`, and booked 0.

**Cause.** For the earlier module, the new name looks like an added field.

**Fix.** The deployed module compares each value with the round trip of the earlier one. A skipped field is a misread if the value decodes
to the same fallback without it and with an invalid item in it. A field with a default refuses that item.

**Test.** `resumed_transaction_fails_if_a_renamed_field_selects_a_fallback`, `skipped_field_shows_a_rename_only_if_its_absence_selects_a_fallback`.

**Cost.** A stored value of a new flattened `Option`, or with a new required field of an untagged variant, aborts the invocation too: the
deployed module differs from one with a rename only in an alias that serde does not show.

Maps of different types [shared the result of a probe](lead-33-shared-fallback-probe.md).
