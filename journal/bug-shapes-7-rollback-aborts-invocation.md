# shapes-7: The rollback of a new `Option` field aborts an invocation if the value still has a removed field

**Status.** Open. [rollback_aborts_invocation.py](../known-bugs/evolve/rollback_aborts_invocation.py) is expected to fail.

**Found by** a model, as the tester "shapes". This is its report; the cause comes from reading the code.

- Loss, rank 2. Promise: S3; docs/services.md aborts only for a loss or a misread.
- **Steps:** a struct with a tagged enum; remove `legacy: Option`; in another upgrade add `note: Option`; suspend a transfer; roll back; resume.
- **Expected:** balance 100. Got: 70, `Aborted`, "misreads", although no module has rewritten the value. Version 2: refuses an upgrade of the setup (exit 2).
- **Cause:** `LossMetric::Misread` takes a removed key beside an added one for a rename, also outside the opaque type. The deployed module adds no key and counts 0.
- **Also:** `twostep` (one upgrade adds an `Option` and the next removes another, during one suspension).
