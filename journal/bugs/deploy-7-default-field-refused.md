# deploy-7: a new default field beside a validated field is refused

**Status.** The [upgrade plan](../upgrade-plan.md) has replaced this fix and removed its limits: the schema declares each default (`compatible_change_is_deployed_undone_and_repeated_while_invocations_sleep_for_an_hour`).

**Found by** a model, as the tester "deploy".

**Symptom.** The upgrade was refused if no examined value contained the struct, and the field was too large to scan or an
invocation was suspended.

**Cause.** serde reports only the first missing field, so a later default shows only with a valid value for the validated
field. The tracer tried one.

**Fix.** A second trace tries common texts, numbers and a nonempty list for such a field. The defaults that it proves are recorded
beside the nodes (`default_fields`). The nodes thus stay those of version 2, whose modules are compared without those defaults,
and the removal of one is a mismatch.

**Test.** `default_beside_a_validated_field_is_added_but_not_removed_without_a_scan`.

**Cost.** The schema query traces such a type twice.

**Limit.** No search finds a valid value for every validation, such as a checksum. Such a type still needs a stored instance or an
`Option`, as the refusal says.
