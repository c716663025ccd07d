# keel-2: A resize directly after an upgrade kills the thread of a client

**Found by** a model, as the tester "keel".

**Symptom.** After `ssc cluster upgrade 5 && ssc cluster resize 0 4`, 8 of 8 busy gateways panicked, answered every request with 504, and reported to be healthy. The command hung too.

**Cause.** During the restart of a group, a session indexed its members with the sender of an event, one line before it checked that the member still exists.

**Fix.** The check comes first. `/v1/health` also fails once an I/O thread has ended; no test shows that, because no known input ends one.

**Test.** `event_of_a_dropped_member_is_ignored_during_a_restart`.

**Limit.** The Rust clients, gateways and workers of version 4 have the bug, so the changelog says to replace them before a resize or a shrink. `known-bugs/resize_kills_old_gateway.py` is the expected failure: 3 of 3 gateways failed in both runs, and none in the control.
