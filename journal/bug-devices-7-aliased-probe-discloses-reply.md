# devices-7: An inactive device gets its reply if the method writes its time of use before refusing it (regression of 80522ca)

**Status.** Open. No fix has been tried. [aliased_probe_discloses_reply.py](../known-bugs/devices/aliased_probe_discloses_reply.py) is expected to fail.

**Found by** a model, as the tester "devices". This is its report; the cause comes from reading the code of that time.

- **Kind:** disclosure. **Promises:** as in find 1. The journal of retries-3 admits this only for a refusal after an await or a failing step; this method has neither.
- **Steps:** A method for devices only reads `(is_active, last_use)`, writes `last_use`, and returns `Err` if the device is inactive. The phone gets a code with a key, is deactivated, and retries.
- **Expected:** Withheld. **Got:** `Ok("secret-code-1")`; a never registered tablet too, by the cause of find 1.
- **Runs:** 2 of 2. **Control** (no write): passes. **Version 2** has it for the phone only.
- **Cause:** `record_write` (`trace.rs`) marks the entry as rewritten although the `Err` discards the write. `build_aliases` then gives the probes the entry that refuses the phone, so they agree with it.
