# deploy-6: removing a default beside a validated field makes old records unreadable

**Found by** a model, as the tester "deploy".

**Symptom.** A record beyond the decoding budget failed with "missing field `share_count`".

**Cause.** Without a valid sample, the tracer calls all fields required, so both versions have one format.

**Fix.** The group removes each required field from one stored instance of such a struct (`management/schema/defaults.rs`).
If only the deployed module decodes the result, the new one must decode every value.

**Test.** `removed_default_beside_a_validated_field_needs_every_value_to_decode`.

**Cost.** One decoding per field, within the fuel of [rollout-7](rollout-7-large-value-hides-removed-default.md).

**Limit.** A struct that first occurs beyond that fuel is not examined, like a validation in known-4.

**Rejected.** Recording the field as optional would refuse each later upgrade of a large service with unchanged types.
