# schema-9: A stricter validation is refused as a removed default

**Found by** a model, as the tester "schema".

**Symptom.** `IncompatibleSchema` for an upgrade that changed only a validation, which all 50,000 values passed.

**Cause.** Only the earlier type accepted a sample, so only its format listed the default.

**Fix.** A format states that a struct refuses all samples (`may_omit_default`). The group then proves its defaults with one of the first
stored values.

**Test.** `stricter_validation_is_accepted_if_a_stored_instance_proves_the_default`.

**Cost.** Without such an instance, every value must decode.

**Failed attempt.** Ignoring the defaults of earlier formats caused [types-2](types-2-removed-default-beside-other-validation.md).
