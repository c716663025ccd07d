# hasp-1 and hasp-2: a group confirms a call fence with a call on an earlier path

**Found by** a model, as the tester "hasp", in the fix of [dowel-1](dowel-1-forwarded-call-passes-the-fence.md).

**Symptom.** A call ran with swapped arguments if its group had been the destination of a cancelled move of the callee (hasp-1), or ran version 4 and got a [stale answer](flint-7-stale-answer-settles-a-move.md) (hasp-2).

**Cause.** The fence took a confirmed settlement as proof that the route was current. But no route to the source of an incoming batch is refreshed, and version 4 keeps the bug of flint-7.

**Fix.** A group confirms no request while it has an incoming batch of those names from another group than their host, and refreshes their routes when that batch ends. A group of version 4 is asked a second time,
which refreshes a stale route: the name cannot move meanwhile.

**Test.** `call_of_the_destination_of_a_cancelled_move_is_rejected_if_its_parameters_were_reordered`. Only the tester's script, on real processes of both versions, shows hasp-2.

**Cost.** The calls of a group of version 4 are rejected for two round trips.

**Groups of version 4** still confirm early in the case of hasp-1, and their code cannot change. The call that passes is always a forwarded one. So the fence keeps rejecting forwarded calls until each such group has
confirmed again after its upgrade. Until then the service does not move. `forwarded_call_is_rejected_until_a_group_of_version_4_has_confirmed_after_its_upgrade` tests that rule; no run of both binaries has shown the case.
