# recheck-3: an upgrade merges map keys if it also converts the values to another structure

**Status.** Open. [changed_value_type_hides_merge.py](../known-bugs/evolve/changed_value_type_hides_merge.py) is expected to fail.

**Found by** a model, as the tester "recheck".

**Symptom.** A conversion from `V1` to `V2` lowercased the keys and wrapped each balance in a struct. The upgrade was accepted, and two accounts read as one.

**Cause.** `extend_path` compares entry counts only between collections of one structure.

**Failed attempt.** The first fix of [shapes-2](bug-shapes-2-converted-keys-collide.md) compared them across structures. It found this case, but refused lossless conversions (merges-2).
