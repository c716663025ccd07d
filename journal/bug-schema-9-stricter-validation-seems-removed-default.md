# schema-9: A stricter validation is refused as a removed default

**Found by** a model, as the tester "schema".

**Symptom.** `IncompatibleSchema` for an upgrade that changed only a validation, which all 50,000 values passed.

**Cause.** Only the earlier type accepted a sample, so only its format listed the default.

**Fix.** A format states that a struct refuses all samples (`may_omit_default`). It is then compared without the defaults that samples have
proven for earlier formats.

**Test.** `default_beside_a_validated_field_is_added_but_not_removed_without_a_scan`.

**Cost.** A default that such an upgrade also removes is found only with a stored instance.
