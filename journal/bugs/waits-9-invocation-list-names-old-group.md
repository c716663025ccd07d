# `ssc invocation list` named the original group of a moved service

**Found by** the model tester "waits".

**Symptom.** The invocations of a service that had moved from group 0 to group 1 were listed "in group 0".

**Cause.** The command, and `Client::run_diagnostic_query` below it, reported the group that was asked first. A first fix of the command alone still failed the tester's script.

**Fix.** Both report the group that has certified the reply.

**Test.** `invocations_of_a_moved_service_name_its_host`.
