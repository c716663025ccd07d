# known-12b: A group that was down during a move cannot call the service while the old group is down

**Status.** A [stated limit](../../docs/operations.md#limits-of-availability).

**Found by** a model, while it fixed [known-12](known-12-moved-service-needs-original-group.md).

**Symptom.** Group 2 goes down at the handoff of a service from group 0 to 1. It returns while group 0 is down. Its calls to the service wait until group 0 returns. Nothing is lost or reordered.

**Cause.** Group 2 has not passed its fence through group 0. A route page cannot replace the fence: an earlier call may be in the stream to group 0, and a direct one would overtake it (P3).

**Some waiting is necessary.** Group 0 inducts and acknowledges call 0, forwards it, and stops before group 1 pulls it. Only group 0 now has that call. P2 forbids dropping it
and P3 forbids starting call 1 first, so call 1 must wait for group 0. Sending an unacknowledged call again is unsafe too: group 0 may have run or forwarded it, and hosts do not deduplicate calls.

**Attempt: direct fences.** They help a group of which no open call to the callee has left it.

1. A destination also publishes its route pages. A page that names its sender as the host starts an ordinary refresh, so new calls are held.
2. When that fence is repeated after 5 s and the old group is unavailable, a copy goes to each group whose page names itself as the host.
3. The copy omits each callee with a sent call that is open or has an unknown outcome. A group sends none while it has a relay, or ever after a relayed call or one of a departed caller has ended with an unknown outcome.

`moves::fence_model` was extended with starting calls and with direct fences to any third group. It has no repairs. It found no violation within these bounds, and a reordering
without the condition on open calls or that on relays.

| Calls | Moves | States |
|---|---|---|
| 2 | 1 | 109,289 |
| 3 | 1 | 237,193 |
| 2 | 2 | 2,220,525 |

**Result.** An implementation passed the scenario below, the other tests of moves and the simulator's default seeds. It is not included, because it has not run on real processes.
It also does not help a call that enters the old stream before the page arrives, such as that of an overdue timer.

**Test.** `caller_in_a_group_that_was_down_during_a_move_does_not_need_the_original_group` of `ssc-execution` is `#[should_panic]` until this is fixed.
