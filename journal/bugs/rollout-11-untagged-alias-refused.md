# rollout-11: A field rename with an alias is refused in an untagged enum with a fallback variant

**Found by** a model, as the tester "rollout".

**Symptom.** A rename with an alias in `Priced { item, amount }` was refused if the untagged enum also had `Free { item }`.

**Cause.** `is_alias` expected an error for the value with both names, but that value decoded as `Free`.

**Fix.** Two keys are also names of one field if the value with both loses a part of what the stored one decodes to.

**Test.** `alias_is_found_although_both_names_select_a_fallback_variant`.

**Cost.** One more decoding per pair of names.
