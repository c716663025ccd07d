# connectors-13: a malformed delegation throws the error of an update that ran

**Found by** a model, as the tester "connectors".

**Symptom.** `update` threw `DecodeError`, and nothing was sent.

**Cause.** The hexadecimal fields were read with the decoder of responses.

**Fix.** They throw a `RangeError` that names the field.

**Test.** "a malformed delegation is a RangeError, because a DecodeError means that the update ran" in `identity.test.ts`.

**Cost.** None.
