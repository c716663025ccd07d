# connectors-10: bindings miss a `rename` within `cfg_attr`

**Found by** a model, as the tester "connectors".

**Symptom.** The field was null, without a warning.

**Cause.** An attribute macro gets the fields of its item before `cfg` and `cfg_attr` are evaluated.

**Fix.** `#[describe]` adds a derive, which gets the same input as the derives of serde. That also covers fields and variants with `cfg`.

**Test.** `bindings_follow_the_declared_types` in `ssc-cli`, and `described_types.test.ts`.

**Cost.** None.
