# rollout-6: Beside a flattened map, a suspended invocation still reads 0 for a renamed field and commits

**Status.** Open. No fix has been tried. [flattened_map_hides_misread.py](../known-bugs/rollout/flattened_map_hides_misread.py) is expected to fail.

**Found by** a model, as the tester "rollout". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer and loss; incomplete fix of deploy-2 (version 2 has it too). **Promises:** as in 5.
- Script `flattened_map_hides_misread.py`.
- **Steps:** Those of deploy-2 with `#[serde(flatten)] extra: BTreeMap<String, u64>`, and no stored order at the upgrade. Both modules have the new SDK.
- **Expected:** `Aborted`.
- **Got:** `pay_order` replies 0, and the 500 are gone.
- **Cause:** The old module keeps `cents` in `extra` and adds `amount: 0`. `count_lost_entries` sees no removed key, so `Misread` is 0.
