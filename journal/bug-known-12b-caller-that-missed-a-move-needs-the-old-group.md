# known-12b: A group that was down during a move cannot call the service while the old group is down

**Status.** Open.

**Found by** a model, while it fixed [known-12](bug-known-12-moved-service-needs-original-group.md).

**Symptom.** Group 2 goes down at the handoff of a service from group 0 to 1. It returns while group 0 is down. Its calls to the service wait until group 0 returns. Nothing is lost or reordered.

**Cause.** Group 2 has not passed its fence through group 0. A route page cannot replace the fence: an earlier call may be in the stream to group 0, and a direct one would overtake it (P3).

**Not fixed.** A shortcut needs proof that no earlier call of the caller is still on its way through the old group. An acknowledged stream does not prove that, because
the old group may have inducted a call and not yet forwarded it. No rule was implemented or model-checked, and an unproved one risks P3 to remove a delay.

**Test.** `caller_in_a_group_that_was_down_during_a_move_does_not_need_the_original_group` of `ssc-execution` is `#[should_panic]` until this is fixed.
