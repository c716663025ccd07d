# known-22: a subscriber that resumes by index after a restore misses events without a gap

**Status.** Open. [restore_reuses_event_indices.py](../known-bugs/known/restore_reuses_event_indices.py) is expected to fail.

**Found by** a model, as the tester "known".

**Symptom.** Back up, emit and read event 0, restore, and emit two events. `ssc subscribe --from 1` prints only the second. With `--service-id`, it reports the gap.

**Cause.** A restore changes only the service ID, which a subscription may omit.

**Why it remains.** A subscriber that has read event 0 of the old cluster sends the same request as one that has read event 0 of the restored one. So while indices
are reused, no answer is right for both. Two changes were considered, and neither was built:

- A gap for every index beyond the backup is false for each later resumption without an ID, for as long as the cluster exists.
- Skipping indices at a restore would work. But `emit_event` returns consecutive indices, which deployed services may rely on, and the ring of events needs them too.
