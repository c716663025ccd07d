# unions-1: A new untagged variant that reuses a struct name is refused

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "unions". The fix of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md) introduced it.

**Symptom.** The upgrade of `V1(ConfigV1) | V2(Config)` to `V1(ConfigV1) | V2(ConfigV2) | V3(Config)` is refused, although a `V2` stays one.
`--unchecked-field` or another name for the new struct avoids it. A pending timer needs the other name or `--force`.

**Cause.** Serde's errors identify a newtype variant only by the name of its struct.

**No fix in the group.** A new `ConfigV2` that precedes `Config` and takes its values gives the same names and indices, and must be refused.
