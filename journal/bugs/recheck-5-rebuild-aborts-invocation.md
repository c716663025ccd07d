# recheck-5: the rebuild of an unchanged service aborted a suspended invocation

**Found by** a model, as the tester "recheck". The fix of [shapes-2](shapes-2-converted-keys-collide.md) introduced it.

**Cause.** The stored type skipped zero balances when it was decoded. A module with the SDK of version 2 has no round trip, so the group blamed the new module for the missing entries.

**Fix.** The entry counts of written values and timers are compared only at an upgrade, where a refusal loses nothing. No attempt failed.

**Test.** `conversion_of_a_map_does_not_abort_a_resumed_write` fails without the fix.

**Cost.** shapes-2 is open again for the keys that a resumed transaction writes. No expected failure shows that case.
