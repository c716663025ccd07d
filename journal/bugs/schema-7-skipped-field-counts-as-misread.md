# schema-7: A new required field in a tagged variant aborts an invocation that only skips it

**Found by** a model, as the tester "schema".

**Symptom.** `Aborted`, although the invocation had read its fields correctly.

**Cause.** The fix of [rollout-6](rollout-6-flattened-map-hides-misread.md) counted each round trip that the deployed module cannot decode.

**Fix.** A round trip that only omits fields, and fails for a missing field, is no misread.

**Test.** `resumed_transaction_may_skip_a_new_required_field`.

**Limit.** A rename is not detected if the same upgrade also removes the fallback or the `skip_serializing_if` that the earlier module uses.
