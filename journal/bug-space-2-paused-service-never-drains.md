# space-2: A paused service's suspended invocation never finishes, so the documented upgrade procedure hangs (regression)

**Status.** Open. No fix has been tried. [paused_service_never_drains.py](../known-bugs/space/paused_service_never_drains.py) is expected to fail.

**Found by** a model, as the tester "space". This is its report; the cause comes from reading the code of that time.

- **Kind:** hang, without a fault. **Promises:** B2, B9; docs/services.md ("A suspended invocation: Continues, so that a started transfer
  finishes"; "Pause the service until `suspended_bytes` is 0"). docs/disks.md states that responses wait, but not this consequence.
- **Steps:** Store 270 MB in group 0. A service awaits a call to group 1 that takes 8 s. Pause it and two others. Group 1 sends them 72 MB of calls.
- **Expected:** The invocation finishes after 8 s.
- **Got:** It is still suspended 32 s later, and finishes only after the resume, which starts new invocations. The group uses 349 of 600 MiB and accepts growth.
- **Runs:** 2 of 2 (groups of 1 and 4). **Control** (18 MB): passes. **version 2:** passes.
- **Cause:** `induction.rs:induct_slice` stops at the first deferred message. The response waits for the resume, and the operator waits for
  the response. One callee's credits (27 MB here) are below the share, so it takes several paused services or less free space.
