# unions-5: Many combinations of optional fields exhaust the check for untagged variants

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "unions". The fix of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md) introduced it.

**Symptom.** A new variant before the stored one is refused for 6,000 structs whose 16 `Option` fields differ. 3,000 pass. `--unchecked-field` avoids the refusal.

**Cause.** Each combination of nulls is a structure of its own, and each field of a structure is probed.

**Not attempted.** A null can select the variant, so a structure hash that ignores it would miss changes.
