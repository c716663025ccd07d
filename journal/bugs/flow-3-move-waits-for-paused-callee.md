# flow-3: a service cannot move a second time until a paused callee is resumed

**Found by** a model, as the tester "flow".

**Symptom.** A service had one declined call to a paused service. Its second move hung until the resume.

**Cause.** The fence of a moved caller waits behind its declined calls, and the next move waited for that hold.

**Fix.** A move no longer waits for the hold of a caller. That hold keeps the fences of the later holds of its callers, so they end in their order. A hold keeps
no call that was made before its start, because a caller can return to a group that still has its earlier calls.

**Tests,** in `ssc-execution`: `caller_moves_repeatedly_while_its_calls_to_a_paused_service_are_deferred`, and `moves::fence_model`, which finds a reordering without either rule.

**Cost.** None. No encoding changed.
