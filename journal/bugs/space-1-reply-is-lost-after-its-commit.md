# space-1: on small disks, a call commits and its reply is lost

**Found by** a model, as the rest of [space-1](space-1-local-calls-to-paused-services.md). It is open.

**Symptom.** An invocation awaits 4,000 calls within its group, whose replies have 40 MB. All commit, but only 1,802 replies fit the disks. The others become `Failed` with `has_committed`.

**Cause.** The size of a reply is known only after its transaction, and a caller that awaits all its calls frees no space before the last one.

| Option | Assessment |
|---|---|
| Within a group, discard the first transaction of a call whose reply does not fit | [Built](../../experiments/local-replies/README.md). Exactly the calls with a reply then run. But the others still fail, and `random_workloads_fit_small_disks_and_lose_no_call` refuted it in seed 0: an accepted call that does not await must commit on full disks, because it may be a refund or a deletion. 62 of 94 did not |
| Let the calls wait for space | A caller that awaits all of them would wait for good |
| Reserve the largest reply for each call | 1 MiB per open call would refuse ordinary fan-outs on disks of any usual size |
| Repeat each started invocation that lacks space, as after a draw | Its own untaken responses can be what fills the disks, and only its failure frees them. [Built for small ones](space-1-started-invocation-fails.md) |
| Hold the calls only while their caller does not await them | The calls of a group to one callee share a queue, so any service could stop it by sleeping. It would not help a caller that awaits all |

The caller of the test resumes once, with 40 MB of replies, on disks of 33.6 MB. No design gives one invocation more replies than its disks hold, so such a call must lose its effect or its reply. A bound on the reply that each call declares would let the sender
refuse it instead, but needs a new ABI and helps no deployed module.

**Test.** `accepted_local_calls_on_small_disks_get_their_replies` is the expected failure.
