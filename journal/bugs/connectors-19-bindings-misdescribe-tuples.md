# connectors-19: bindings cannot decode `V()`, or a tuple with one unskipped element

**Found by** a model, as the tester "connectors".

**Symptom.** Each such value was a `DecodeError`.

**Cause.** The description chose between unit, newtype and array by the number of unskipped fields. Serde chooses by the number of declared fields.

**Fix.** The description follows serde. A newtype variant whose field is skipped is a unit variant.

**Test.** `bindings_follow_the_declared_types` in `ssc-cli`, and `described_types.test.ts`.

**Cost.** None.
