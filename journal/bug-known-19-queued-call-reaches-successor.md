# known-19: Calls that were queued at a forced deletion run on a service that is created 10 s later

**Status.** Open. No fix has been tried. [queued_call_reaches_successor.py](../known-bugs/known/queued_call_reaches_successor.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promise:** S28, X24.
- **Steps:** 10 calls from group 1 wait at a paused service. Group 1 loses its quorum with 10 MB of unacknowledged responses from another service. `service delete --force`; 10 s later `service create`; group 1 returns.
- **Expected:** The 10 calls are rejected, as `--force` states.
- **Got:** All 10 run on the new service. Without the outage, an immediate creation got none of up to 25,000 calls (2 runs).
- **Runs:** 2 of 2. **Control** (group 1 keeps its quorum): passes, 1 of 1.
- **Cause:** A queued call is rejected only when its lane runs, and scheduler.rs:126 blocks that lane; a call is not bound to a service ID.
- **Documented:** docs/services.md:39.
