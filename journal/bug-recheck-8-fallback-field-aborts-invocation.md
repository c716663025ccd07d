# recheck-8: a fallback field aborts a suspended invocation

**Status.** Open, and no fix was tried. [fallback_field_aborts_invocation.py](../known-bugs/evolve/fallback_field_aborts_invocation.py) is expected to fail.

**Found by** a model, as the tester "recheck". The fix of sleepers-6 introduced it. That fix stays, because without it a misread commits.

**Symptom.** Within a tagged enum, a conversion reads `name.or(title)`. An upgrade wrote both, and the resumed invocation that read the value was `Aborted`.

**Cause.** `title` alone is written as `name`, so `is_converted_key` takes it for a merged map key.
