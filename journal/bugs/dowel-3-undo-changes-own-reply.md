# dowel-3: after an undo, a suspended invocation misreads the reply of its own service

**Found by** a model, as the tester "dowel".

**Symptom.** The invocation stored a swapped amount and fee, or failed on a missing field after its call had committed.

**Cause.** The plan compared the replies of own calls only if it could drain for them, so an undo ignored them.

**Fix.** A module whose replies differ is [kept](../earlier-types.md) like one whose parameters differ. An awaited own call runs on the module of its caller if that would
misread the reply. A call that a move has forwarded from the queue no longer identifies its caller, so it is rejected if any suspended module would misread the reply.

**Test.** `own_call_runs_on_the_undone_module_of_a_caller_that_would_misread_the_deployed_reply` and
`own_call_that_has_moved_in_the_queue_is_rejected_if_its_caller_may_misread_the_reply`. Both failed without the fix.

**Cost.** More calls of undone invocations run undone code. No undo drains that did not before, and no format changes.
