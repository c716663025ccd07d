# space-4: limits-2 remains if the healthy group calls a service that the stopped group has also called (regression)

**Status.** Open. No fix has been tried. [shared_callee_blocks_healthy_group.py](../known-bugs/space/shared_callee_blocks_healthy_group.py) is expected to fail.

**Found by** a model, as the tester "space". This is its report; the cause comes from reading the code of that time.

- **Kind:** refusals and delays between healthy groups. **Promises:** B5, P5; no halt and no dropped call.
- **Steps:** As limits-2, but the 5,000 calls of 10 bytes go to one of group 2's callees, and group 0 is offered 90 MB more instead of 30 MB.
- **Expected:** Calls from group 1 to an idle service of group 0 take at most 0.1 s, as without the outage.
- **Got:** 30 of 273, and 29 of 267, get `GroupUnavailable`, and others take 7 s. In one run, the count of the 5,000 calls stayed 0; I did not read why.
- **Runs:** 2 of 2. **Control** (no outage): passes. **version 2:** passes.
- **Cause:** In `admit_calls`, `has_unblocked_share` is false for a callee with a blocked lane once less than one allowance of growth remains.
  The fallback counts group 2's calls again, so each message of group 1 waits until none of its calls is queued.
