# rollout-5: After a variant rename with an alias in a plain enum, a suspended invocation reads `Unknown` and commits

**Status.** Open. No fix has been tried. [variant_alias_misread.py](../known-bugs/rollout/variant_alias_misread.py) is expected to fail.

**Found by** a model, as the tester "rollout". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer and loss; incomplete fix of deploy-2 (version 2 has it too). **Promises:** safe writes and upgrades;
  docs/services.md ("if ... the earlier module has misread one, that transaction fails").
- Script `variant_alias_misread.py`.
- **Steps:** `enum Status { Open, Cancelled, #[serde(other)] Unknown }`. While `pay_order` is suspended, rename `Open` to `Unpaid` with an
  alias. The new module sets the order to 500. The invocation resumes and pays the order if it is open.
- **Expected:** A refusal or `Aborted`, as for a tagged enum.
- **Got:** All commands exit with 0. `pay_order` replies 0, and the 500 are gone.
- **Cause:** `find_concurrent_conflict` compares field names, not variant names. `find_unsafe_access` skips reads unless the field is opaque.
