# known-20: an upgrade loses the timer that a suspended invocation sets later

**Found by** a model, as the tester "known".

**Symptom.** Both commands succeeded, and the timer never ran.

**Cause.** Only pending timers were checked.

**Fix.** If an invocation is suspended on a module that imports a timer function, no update method of it may be removed or
get incompatible parameters. Changes that the types do not show get the check of
[services-6](services-6-opaque-change-while-suspended.md).

**Test.** `suspended_invocation_refuses_only_an_upgrade_that_changes_what_it_may_write`.

**Cost.** Such a change needs a pause even if no invocation would set that timer.
