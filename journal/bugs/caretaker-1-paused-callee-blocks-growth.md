# caretaker-1: a moved, paused service with declined calls never moves again, and a growth hangs on it

**Found by** a model, as the tester "caretaker". It is [flow-3](flow-3-move-waits-for-paused-callee.md) for the callee.

**Symptom.** A paused service had moved to a group without space for its queued calls. Its next move and `ssc cluster grow` waited until it was resumed, and named no cause.

**Cause.** A handoff needs the answers to the fences of the previous move, which wait behind the declined calls.

**Fix.** The move fails with that cause, like others that lack space. A growth skips that order, moves the other slots, and exits with 1. No attempt failed.

**Test.** `move_fails_instead_of_waiting_until_a_service_with_declined_calls_is_resumed`. Without the fix, its move is stuck. In the tester's script, the move
and the growth now exit with 1 and the cause, which that script still counts as a failure. The growth moves 14,336 of 16,384 slots, and the rest after the resume.

**Cost.** None. Such a service and the slots of its order still move only after a resume, or with more space.
