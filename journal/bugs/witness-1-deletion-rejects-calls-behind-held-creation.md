# witness-1: a forced deletion during a move rejected calls that follow a successful creation

**Found by** a model, as the tester "witness", in a history check on small disks. The fix of [known-19](known-19-queued-call-reaches-successor.md) introduced it.

**Symptom.** A parent sent `create_service` and 14 calls while the old child was arriving in its new group, which declined four of them. After a forced
deletion of the old child, the creation succeeded, but those four got `NoSuchService`.

**Cause.** `discard_declined_calls` looked for a waiting creation only in the scheduler, not among the calls that the move holds.

**Fix.** It also exempts each source with a held creation. No attempt failed.

**Test.** `forced_deletion_keeps_the_declined_calls_behind_a_held_creation`. Without the fix, 3 of its 70 calls run.

**Cost.** A forced deletion of a service with declined calls reads its held calls.
