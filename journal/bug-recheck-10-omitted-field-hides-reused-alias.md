# recheck-10: `skip_serializing_if` hides a reused alias

**Status.** Open, and no fix was tried. [omitted_field_hides_reused_alias.py](../known-bugs/evolve/omitted_field_hides_reused_alias.py) is expected to fail.

**Found by** a model, as the tester "recheck".

**Symptom.** As in [recheck-1](bug-recheck-1-required-field-reuses-alias.md), but `net` is an `Option` that is omitted if it is `None`. A stored 100 read as `None`.
Without a script, the tester also saw timers miss a reused variant alias if it ends in a non-ASCII character, the old variant is `#[serde(other)]`, or its content changes.

**Cause.** The new round trip lacks `net`, and the new module does not decode the old one, so `compare_maps` adds no candidate.
