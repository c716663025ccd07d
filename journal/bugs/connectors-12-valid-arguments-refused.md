# connectors-12: valid arguments were refused

**Found by** a model, as the tester "connectors".

**Symptom.** A struct with `#[serde(tag)]` got "unknown field `type`", and 2,500 tagged elements ran out of fuel before the method.

**Cause.** Serde skips the tag of a struct. The check sorted the paths of all fields, also if nothing was lost.

**Fix.** A skipped field is known if the type writes it with the same value. A linear comparison with the encoding of the decoded value runs first.

**Test.** `tag_of_a_struct_is_not_an_unknown_field`. The fuel was checked only with the script of the tester.

**Limit.** A large argument with aliases, or with fields that are both omitted and reordered, still takes the slower check.
