# rollout-2: a rebuild aborts an invocation that sets a timer

**Found by** a model, as the tester "rollout".

**Symptom.** An invocation that passed 0.1 for an `f32` failed with `Aborted`, although no type had changed.

**Cause.** A module of the SDK of version 2 has no round trip, and the check assumed that it converts nothing.

**Fix.** A conversion aborts a transaction only if the earlier module has a round trip too.

**Test.** `round_trip_aborts_a_resumed_invocation_only_if_both_modules_measure_an_opaque_parameter`.

**Cost.** A timer that such a module sets after the upgrade may be converted, as in version 2. A pending one still refuses the upgrade.
