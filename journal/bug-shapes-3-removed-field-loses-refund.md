# shapes-3: The removal of a required struct field traps a suspended invocation, which loses its refund

**Status.** Open. [removed_field_loses_refund.py](../known-bugs/evolve/removed_field_loses_refund.py) is expected to fail.

**Found by** a model, as the tester "shapes". This is its report; the cause comes from reading the code.

- Loss, rank 1. Promise: S3; docs/services.md accepts a removed field, and does not list it under Suspended invocations.
- **Steps:** suspend a transfer of 30; remove `Line.channel`; deposit, which adds a line; resume.
- **Expected:** balance 101. Got: 71, `Trapped`, "missing field `channel`". Version 2: same.
- **Cause:** `find_concurrent_conflict` does not check whether the earlier module requires a field that the new one omits (the sibling of evolve-4).
- **Also:** `tuplevec` (an array becomes a `Vec` and grows; the invocation traps).
