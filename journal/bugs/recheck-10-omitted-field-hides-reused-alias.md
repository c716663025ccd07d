# recheck-10: `skip_serializing_if` hid a reused alias

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "recheck".

**Symptom.** As in [recheck-1](recheck-1-required-field-reuses-alias.md), but `net` is an `Option` that is omitted if it is `None`. A stored 100 read as `None`.
Timers also missed a reused variant alias that ends in a non-ASCII character, and the two open cases.

**Cause.** The new round trip lacked `net`, and the new module did not decode the old one, so `compare_maps` added no candidate. `is_name` required an ASCII ending.

**Fix.** The new module decodes the value with both `amount` and `net`. If it then writes `net` as a field, that is a candidate. A name may end with any character.

**Test.** `omitted_field_does_not_hide_a_reused_alias` and `reused_alias_may_end_with_any_character` fail without the fix.

**Cost.** One or two more decodings of a value whose old round trip the new module does not decode, as in the rollback of a rename.

**Limit.** One probe covers all structs of a value. It shows nothing if the same upgrade rolls back a rename in a struct that denies or keeps unknown fields.

**Not attempted.** In a round trip, the alias of a catch-all variant equals an unknown name, and a variant with changed content equals one that a rollback removes.
Refusing those would refuse a new variant or a rollback.
