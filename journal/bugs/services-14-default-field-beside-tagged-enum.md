# services-14: a default field beside a tagged enum is refused

**Found by** a model, as the tester "services".

**Symptom.** The upgrade was refused for a "new field without a default".

**Cause.** Without a valid sample for one field, the tracer cannot prove any default of the struct.

**Fix.** At the first stored value that lacks such a field, the new module decides. If it decodes the value, the field counts
as optional and the formats are compared again, so no full scan follows. In a field with an opaque type, `__check_values`
also no longer counts a field as lost that an alias has renamed.

**Test.** `default_field_and_alias_beside_a_tagged_enum_are_accepted`.

**Cost.** One query. If no stored value has that struct and an invocation is suspended, the upgrade still needs a pause.
That remainder is [deploy-7](deploy-7-default-field-refused.md).
