# moves-5: After a callee moves, new invocations overtake its credit waiters, which time out with `NoCredit`

**Found by** a model, as the tester "moves".

**Symptom.** After a paused callee had moved, 33 new calls were accepted, and an earlier waiter ended with `NoCredit`.

**Cause.** The window and the waiters of a callee were keyed by its group and its name. After a move, new calls had an empty window, and the waiters stayed at the full one.

**Fix.** Both are keyed by the name alone, and a grant uses the current route. Only the window of a group belongs to the group to which a call was sent.

**Test.** `moved_callee_keeps_its_window_and_its_credit_waiters` in `ssc-execution`.

**Cost.** The check without a hash lookup now compares the open calls to all groups with one window, so a busy group does the lookup more often. That was not measured.
