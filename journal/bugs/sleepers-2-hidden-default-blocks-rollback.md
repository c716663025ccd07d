# sleepers-2: hidden default blocks rollback

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and the schema declares each default (`compatible_change_is_deployed_undone_and_repeated_while_invocations_sleep_for_an_hour`).

**Found by** a model, as the tester "sleepers". The fix of [shapes-3](shapes-3-removed-field-loses-refund.md) caused it.

**Symptom.** Version 2 of a service added `#[serde(default)] tip` beside an internally tagged enum. With a suspended invocation and no stored value,
the rollback got "lacks the required field `tip`". Nothing is lost, and the check ends with the suspension.

**Cause.** The tracer has no valid sample of the enum, so the format calls the field required. `prove_readable_fields` needs a stored instance to correct that.

**Not attempted.** Accepting each unproven field would restore shapes-3 for such structs. A fix needs samples of tagged enums in the tracer.
