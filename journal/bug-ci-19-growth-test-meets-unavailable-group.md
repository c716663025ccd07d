# ci-19: on a busy host, a call during a growth was refused with `GroupUnavailable`

**Status.** Open. It was seen only on overloaded hosts.

**Found by** a model, in a run of `.ci/run` at a load average of about 100 on 32 cores. `local_cluster_grows_under_load_across_an_interruption` failed.

**Cause.** A group acknowledged nothing for `acknowledgement_timeout_ms`, 3 s. A starved host is the likely reason, but the logs of the replicas were not kept.

**Failed attempt.** A retry of the refused update was undone. The tester "witness", as its second reader, found it weaker: the test would no longer show that a growth refuses no call.

**Mitigation.** `scripts/test` runs at most 8 tests of a suite at once, instead of one per core. That fixes nothing, and changes no test.
At a load average of 190 to 270, three runs of the suite `end_to_end` with 32 threads had 1, 6 and 4 failures. Most were timeouts, and one was this failure.
