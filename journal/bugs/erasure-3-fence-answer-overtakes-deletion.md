# erasure-3: the answer to a fence overtakes the deletion of its callee

**Status.** Fixed: [no call is declined](../call-windows.md) any more.

**Found by** a model, as the tester "erasure".

**Symptom.** A caller with declined calls moved twice and sent 5 more. Its group was down during `delete --force` and a creation. The new service ran those 5.

**Cause,** by reading. `MoveMessage::Deletion` comes from the owner of the earlier hold, and `FenceAnswer` from the host. The two streams have no common order.

**Test.** `calls_of_a_caller_that_has_moved_twice_are_rejected_while_its_group_is_down` in `ssc-execution`.
