# erasure-2: calls that a notice counts run on the successor of their callee

**Status.** Open. No fix was attempted. It is no regression, but a gap in the fix of caretaker-6.

**Found by** a model, as the tester "erasure".

**Symptom.** A paused service with 5 declined calls moved, and its previous host was down during `delete --force` and a creation. The new service then ran
one of the calls, or all if its own group was stopped while the previous host returned.

**Cause,** by reading. The host only sends `NoticeDeletion`. It accepts what the previous host forwards before it inducts that message.

**Test.** `known-bugs/deletions/notice_deletion_arrives_late.py` is an expected failure.
