# connectors-9: `idempotencyKey: null` is the key "null"

**Found by** a model, as the tester "connectors".

**Symptom.** Three updates of the TypeScript client were confirmed, and one ran.

**Cause.** `TextEncoder` converts any value to a string, and replaces lone surrogates.

**Fix.** Different texts never share an encoding: the one function that encodes text throws a `TypeError` for all but well-formed strings.
`null` does not mean "no key", because a caller whose key is missing by mistake would then pay twice.
The CLI refuses a key that is empty or not UTF-8, Rust keys are typed, and the gateway relays signed bytes.

**Test.** "an idempotency key that is no Unicode string is refused, and nothing is sent" in `identity.test.ts`.

**Cost.** The exported `encodeText` throws for a lone surrogate.
