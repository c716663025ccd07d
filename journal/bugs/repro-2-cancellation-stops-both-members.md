# repro-2: a cancellation just before the handover stopped the old and the new member

**Found by** a model, as the tester "repro".

**Symptom.** A cancellation reached the joining member just before the group handed over. The old and the new member both exited, and the
error advised deleting the new key.

**Cause.** The joining member stopped as soon as it knew the update, although a handover stays valid until a block has ordered that update.

**Fix.** A member whose replacement is withdrawn asks its group as a client, and stops only after f + 1 members have applied the update
without a handover. It also listens when it starts in that state.

**Test.** `a_cancellation_after_the_handover_fails_and_the_new_member_runs` and
`a_joining_member_stops_once_its_group_has_applied_the_cancellation` in `ssc-cli` failed before.

**Cost.** Such a process keeps running while its group has no quorum.
