# erasure-1: a forced deletion rejects the calls behind a successful creation

**Status.** Fixed: [no call is declined](../call-windows.md) any more.

**Found by** a model, as the tester "erasure".

**Symptom.** A paused child moved to a group that declined its calls. Its parent sent `create_service`, moved, and sent 5 calls. After `delete --force`
the creation succeeded, but the 5 calls failed without running.

**Cause,** by reading. The `Refresh` hold of the parent's old group has the creation. In its new group, a `Refresh` and a `Callers` hold both apply to the calls.
The confirmation for that `Refresh` hold rejects them, because `reject_held_calls` sees only the creations in its own group. It could skip the calls
to which a `Callers` hold applies.

**Test.** `calls_behind_a_creation_run_although_their_caller_has_moved_since` in `ssc-execution`.
