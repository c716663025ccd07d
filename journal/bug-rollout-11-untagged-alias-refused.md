# rollout-11: A field rename with an alias is refused in an untagged enum with a fallback variant

**Status.** Open. No fix has been tried. [untagged_alias_refused.py](../known-bugs/rollout/untagged_alias_refused.py) is expected to fail.

**Found by** a model, as the tester "rollout". This is its report; the cause comes from reading the code of that time.

- **Kind:** refusal of ordinary use; **regression of a9bee5c** (pre-fix passes; version 2 has it too). **Promise:** safe writes and upgrades.
- Script `untagged_alias_refused.py`.
- **Steps:** `#[serde(untagged)] enum Order { Priced { item, amount }, Free { item } }` with one value. Rename `amount` with an alias.
- **Expected:** Exit 0.
- **Got:** Exit 4, "ignores or changes a part".
- **Cause:** `is_alias` in `value_check.rs` needs an error for the value with both keys, but that value decodes as `Free`.
