# connectors-2: bindings misread retained events after a rename or an added field

**Found by** a model, as the tester "connectors".

**Symptom.** A renamed field was null, and an added field ended the subscription with `DecodeError`.

**Cause.** `#[describe]` discarded `alias` and `default`.

**Fix.** The description has the aliases of fields and variants, and the kind of each default. The bindings compute the defaults of standard types and derived ones.
If a missing field has a default that only Rust code computes, they throw a `DecodeError` that names it.

**Test.** `bindings_follow_the_declared_types` in `ssc-cli`, and `described_types.test.ts`.

**Cost.** Bindings still cannot read an event that lacks a field with such a default, or an element of an unnamed tuple.
