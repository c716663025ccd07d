# clients-16: keys that differ in a lone surrogate become one

**Found by** a model, as the tester "clients".

**Symptom.** Two updates with different keys were confirmed, and one ran.

**Cause.** `TextEncoder` replaces each lone surrogate with U+FFFD.

**Fix.** See [connectors-9](connectors-9-null-idempotency-key.md).

**Test.** "an idempotency key that is no Unicode string is refused, and nothing is sent" in `identity.test.ts`.

**Cost.** Such a key is a `TypeError`.
