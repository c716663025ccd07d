# shapes-4: An upgrade or rollback reads a stored value as another untagged variant

**Status.** Open. [upgrade_changes_untagged_variant.py](../known-bugs/evolve/upgrade_changes_untagged_variant.py) is expected to fail.

**Found by** a model, as the tester "shapes". This is its report; the cause comes from reading the code.

- Wrong answer, rank 1. Promise: S22, S27 (opaque values are checked).
- **Steps:** (a) untagged `Refund { amount, order } | Deposit { amount }`; store a deposit of 100; make `order` an `Option`.
  (b) untagged `Priced | Other(map)`; widen `u32` to `u64`; store 5,000,000,000; deploy the earlier module.
- **Expected:** refusals. Got: (a) balance -100, (b) total 0. Version 2: same.
- **Cause:** the upgrade counts only lost parts, and the other variant loses none. The name check of types-3 runs only for resumed transactions.
- **Also:** `untaggedremove` (the distinguishing field is removed; writes then trap too).
