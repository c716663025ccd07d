# shapes-5: A removed alias that becomes another variant changes stored values

**Status.** The [upgrade plan](../upgrade-plan.md) has replaced this fix and removed its limits: its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "shapes". Version 2 has it too.

**Symptom.** A service stored `Pro`, renamed it to `Plus` with an alias, and then replaced the alias with a new `Pro`. The value changed from `Plus` to `Pro`.
The same happened in a timer, if the alias moved to another variant, and for a struct field in a timer or in an internally tagged enum.

**Cause.** The comparison of formats ignored `variant_aliases`. An argument or an opaque value passed because the new module lost no part of it.

**Fix.** If the formats separate an alias from the written name of its variant, no stored value may have that alias. The SDK records that name in
`written_variants`. For arguments and opaque values, the new module must read an alias as it reads the old module's round trip of it (`reused_aliases.rs`).
An argument without a round trip is refused if its formats reuse an alias.

**Test.** `alias_of_a_variant_is_reused_exactly_if_no_stored_value_has_it` and `alias_of_a_timer_or_an_opaque_value_keeps_its_meaning`.

**Cost.** An upgrade decodes each opaque value, and each argument with opaque or changed types, up to three more times. The values get a separate budget
of 3 billion fuel. If no sample shows the written name of the variant, a value with that name also refuses the reuse of its alias.

**Limit.** A deployed module with the SDK of version 2 shows neither the aliases of a variant nor a round trip. Only the aliases of its plain stored
structs are checked, so it must be rebuilt and deployed first. Within an opaque type, a round trip above 1 MiB is not compared.
