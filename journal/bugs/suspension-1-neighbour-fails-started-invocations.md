# suspension-1: the new invocations of one service fail the started invocations of another

**Found by** a model that read `check_suspension`. The test below confirmed it; it was not run on real processes.

**Symptom.** One service held half of `max_suspended_bytes`, and two others started invocations until they were refused. At their next await, invocations of the
first failed with `LimitExceeded` and `has_committed`, although they had not grown.

**Cause.** A started invocation had to fit into the unused part of a limit that is an eighth higher. Other services can take almost half of the limit from that part.

**Fix.** Started invocations have a part of the higher limit that new ones cannot use. The first attempt gave each service half of the higher limit, and caused
[keys-7](keys-7-growing-neighbours-fail-started-invocation.md), which has the present rule.

**Test.** `new_invocations_of_other_services_fail_no_started_invocation`.

**Cost.** The started invocations of two services can now grow until the group accepts no new suspension. Their responses could do that before.
