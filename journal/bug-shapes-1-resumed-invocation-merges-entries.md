# shapes-1: A resumed invocation merges map entries whose keys differ in a new `Option` field, and commits

**Status.** Open. [resumed_invocation_merges_entries.py](../known-bugs/evolve/resumed_invocation_merges_entries.py) is expected to fail.

**Found by** a model, as the tester "shapes". This is its report; the cause comes from reading the code.

- Loss, rank 1. Promise: docs/services.md, Suspended invocations (the change is refused, or a misread aborts).
- **Steps:** store a `BTreeMap<Product, i64>`; suspend; add `size: Option<u32>` to `Product`; add a key with the same `sku`; resume, sum and clear.
- **Expected:** 107 or an abort. Got: 7, and the value is cleared. Version 2: same.
- **Cause:** `find_unsafe_access` compares keys only for writes, and skips reads of non-opaque fields. `find_concurrent_conflict` has no rule.
- **Also:** `setvec` (a set becomes a `Vec`; the invocation reads `[30, 30]` as `{30}`).
