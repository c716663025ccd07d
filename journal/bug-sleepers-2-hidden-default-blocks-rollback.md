# sleepers-2: hidden default blocks rollback

**Status.** Open. [hidden_default_blocks_rollback.py](../known-bugs/evolve/hidden_default_blocks_rollback.py) is expected to fail.

**Found by** a model, as the tester "sleepers". The fix of [shapes-3](bug-shapes-3-removed-field-loses-refund.md) caused it.

**Symptom.** Version 2 of a service added `#[serde(default)] tip` beside an internally tagged enum. With a suspended invocation and no stored value,
the rollback got "lacks the required field `tip`". Nothing is lost, and the check ends with the suspension.

**Cause.** The tracer has no valid sample of the enum, so the format calls the field required. `prove_readable_fields` needs a stored instance to correct that.

**Not attempted.** Accepting each unproven field would restore shapes-3 for such structs. A fix needs samples of tagged enums in the tracer.
