# ci-19: on a busy host, a call during a growth was refused with `GroupUnavailable`

**Status.** Open. It was seen once, and is not reproduced.

**Found by** a model, in a run of `.ci/run` at a load average of about 100 on 32 cores. `local_cluster_grows_under_load_across_an_interruption` failed.

**Cause.** A group acknowledged nothing for `acknowledgement_timeout_ms`, 3 s. A starved host is the likely reason, but the logs of the replicas were not kept.

**Failed attempt.** A retry of the refused update was undone. The tester "witness", as its second reader, found it weaker: the test would no longer show that a growth refuses no call.
