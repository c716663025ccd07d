# recheck-3: an upgrade merges map keys if it also converts the values to another structure

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "recheck".

**Symptom.** A conversion from `V1` to `V2` lowercased the keys and wrapped each balance in a struct. The upgrade was accepted, and two accounts read as one.

**Cause.** `extend_path` compares entry counts only between collections of one structure.

**Failed attempt.** The first fix of [shapes-2](shapes-2-converted-keys-collide.md) compared them across structures. It found this case, but refused lossless conversions (merges-2).
