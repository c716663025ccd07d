# types-2: A removed default is accepted if another struct of the field refuses all samples

**Found by** a model, as the tester "types".

**Symptom.** The upgrade was accepted, and the last of 200,001 values no longer decoded.

**Cause.** The fix of [schema-9](schema-9-stricter-validation-seems-removed-default.md) ignored all proven defaults of a storage field
with `may_omit_default`.

**Fix.** The proven defaults of earlier formats always count. A default that the new format omits counts only if the new module decodes
one of the first stored values without that field.

**Test.** `default_beside_a_validated_field_is_added_but_not_removed_without_a_scan`,
`stricter_validation_is_accepted_if_a_stored_instance_proves_the_default`.

**Cost.** A validation that newly refuses all samples needs an instance of its struct in the first page of values, or a complete scan.
