# erasure-4: after a move, a queued creation exempts earlier calls from a forced deletion

**Status.** Fixed: a forced deletion exempts only the calls of the service that has sent the creation.

**Found by** a model, as the tester "erasure".

**Symptom.** One group sent 5 calls to a paused child, and its parent in another group then sent `create_service`. The child moved. After `delete --force`,
the new child ran the 5 calls. Without the move they are rejected.

**Cause,** by reading. `take_tasks` concatenates the lanes, and the destination has them in one. `reject_queued_calls` stops at its first creation.

**Test.** `creation_exempts_no_call_of_another_service` in `ssc-execution`.
