# ci-19: on a busy host, a call during a growth was refused with `GroupUnavailable`

**Status.** Fixed. It was seen only on overloaded hosts.

**Found by** a model, in a run of `.ci/run` at a load average of about 100 on 32 cores. `local_cluster_grows_under_load_across_an_interruption` failed.

**Cause.** A move gave its destination a fixed second to load a new module. The first call after the handoff then made its block wait for the rest of the load, so the group
acknowledged nothing for longer than `acknowledgement_timeout_ms`, 3 s. The logs of the test show that under `taskset` and `SSC_LOG=info,ssc_node::slow=debug`:

| One core beside 3 busy loops, 6 runs each | Before | After |
|---|---|---|
| The longest block of the first new group during the growth | 4.3 to 4.9 s | Below 1 s |
| Samples of `ssc stream list` with `refuses_calls`, per run | 6 to 11 | 0 |

The test itself passed in all 14 overloaded runs before the fix. Its load waits for the stalled group too, so it makes a call during the refusal only by chance.

**Fix.** During a move, each block of the destination says up to which ID its leader has loaded the modules. Until then its receipts delay the
handoff, for at most 60 s. The followers still get the further second. Withholding the receipts [made busy moves fail](../review-time-and-recovery.md).

**Test.** `handoff_waits_until_the_destination_has_loaded_the_module_or_for_a_minute`.

**Rejected.** Holding the slice with the handoff would hold its acknowledgement too. A longer fixed delay would slow every move. Signed reports of 2f + 1 members would also cover
followers that are much slower than their leader, at the cost of a new kind of message.

**Limit.** A block still waits for a module that a restart or an eviction has dropped; see [known-21](known-21-module-cycle-delays-neighbour.md).

**Failed attempt.** A retry of the refused update was undone. The tester "witness", as its second reader, found it weaker: the test would no longer show that a growth refuses no call.

**Mitigation.** `scripts/test` runs at most 8 tests of a suite at once, instead of one per core. That fixes nothing, and changes no test.
At a load average of 190 to 270, three runs of the suite `end_to_end` with 32 threads had 1, 6 and 4 failures. Most were timeouts, and one was this failure.
