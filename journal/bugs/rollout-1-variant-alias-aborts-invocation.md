# rollout-1: a variant rename with an alias aborts an invocation or refuses the upgrade

**Found by** a model, as the tester "rollout".

**Symptom.** An invocation that set a timer with the old name failed with `Aborted` after its debit.

**Cause.** The fix of deploy-5 took every difference of a round trip for a conversion.

**Fix.** The round trip does not count for a value that has the structure of a format without an opaque part. A resumed
transaction also compares the signatures.

**Test.** `pending_timer_may_use_a_variant_alias_but_no_fallback_variant`, and
`round_trip_aborts_a_resumed_invocation_only_if_both_modules_measure_an_opaque_parameter`.

**Cost.** A transaction of an earlier module queries the parameter types of its timers.

**Limit.** Within a parameter that has an opaque part, such a rename still counts as a conversion.
