# rollout-12: A new optional field is refused for a `HashSet` of 500 structs within a tagged enum

**Status.** Open. No fix has been tried. [optional_field_in_hash_set_refused.py](../known-bugs/rollout/optional_field_in_hash_set_refused.py) is expected to fail.

**Found by** a model, as the tester "rollout". This is its report; the cause comes from reading the code of that time.

- **Kind:** refusal of ordinary use; incomplete fix of deploy-9 (version 2 refuses 100 already). **Promises:** safe writes and upgrades; CHANGELOG.md
  ("checks large maps and sets within its fuel").
- Script `optional_field_in_hash_set_refused.py`.
- **Steps:** One value has a `HashSet<Vote>`. Add an `Option` to `Vote`.
- **Expected:** Exit 0, as with a `BTreeSet`.
- **Got:** 300 elements pass. 500 get exit 4, "a value that is too large to check".
- **Cause:** `count_lost_elements` is still quadratic for elements that both move and gain a field.
