# known-22: A subscriber that resumes by index after a restore misses events without a gap

**Status.** Open. No fix has been tried. [restore_reuses_event_indices.py](../known-bugs/known/restore_reuses_event_indices.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promise:** G26.
- **Steps:** Back up; emit and read event 0; restore; emit `new-0` and `new-1`; `ssc subscribe --from 1`.
- **Expected:** A gap, or `new-0`.
- **Got:** Exit 0 with only `new-1`.
- **Runs:** 2 of 2. **Control** (with `--service-id`; it reports the gap): passes, 1 of 1.
- **Cause:** events.rs:120,255: a restore changes only the service ID, which a subscription may omit.
- **Documented:** docs/events.md:72.
