# erasure-3: the answer to a fence overtakes the deletion of its callee

**Status.** Open. No fix was attempted. It is no regression, but a gap in the fix of caretaker-2.

**Found by** a model, as the tester "erasure".

**Symptom.** A caller with declined calls moved twice and sent 5 more. Its group was down during `delete --force` and a creation. The new service ran those 5.

**Cause,** by reading. `MoveMessage::Deletion` comes from the owner of the earlier hold, and `FenceAnswer` from the host. The two streams have no common order.

**Test.** `known-bugs/deletions/fence_answer_overtakes_deletion.py` is an expected failure.
