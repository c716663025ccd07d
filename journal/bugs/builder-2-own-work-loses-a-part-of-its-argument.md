# builder-2, builder-5, suspects-20: the timers and own calls of a suspended invocation

**Found by** models, as the testers "builder" and "suspects".

**Symptom.** After an undo, a suspended invocation set a timer whose refund of 30 became 0 (builder-2). After `--break-interface`, one called
its own service with the old parameter order, and so did a request that the drain had held (builder-5). The undo of a release that only added an
update was refused while an invocation slept (suspects-20).

**Cause.** The plan compared the parameters of timers like replies in an undo, and ignored calls. For a missing method it could only drain,
because a module names the method of a timer at run time.

**Fix.** `--break-interface` drains a module that can set a timer or call, if a method changes for it. An undo drains it only for another order or
default. Otherwise the service [keeps that module](../earlier-types.md), and runs on it exactly the timers and own calls that the deployed module
would not read whole. A request that was accepted before a change of the order is rejected when it starts.

**Test.** `own_work_runs_on_the_undone_module_exactly_if_the_deployed_one_would_lose_a_part`,
`invocation_that_can_call_its_service_with_another_meaning_is_drained` and `request_that_was_queued_before_its_parameters_were_reordered_is_rejected`.
`invariant_needs_each_check` finds builder-2 in history 8 and builder-5 in history 14 without the respective check.

**Cost.** `--break-interface` now waits for the sleeping invocations of every module that can call. Undone code can start again, for work that it
has sent itself.
