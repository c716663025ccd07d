# services-23: `set` replaced a value that it could not decode

**Found by** a model, as the tester "services".

**Symptom.** A suspended invocation changed the newer status `Refunded` back to `Open`.

**Cause.** The stored value was not decoded if it had the same keys as the new one, and not read if the new one had no map.

**Fix.** `set` and `insert` always read and decode it. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** `unreadable_value_fails_its_write_with_the_cause` calls `set_narrow_count`, which succeeds with the SDK of version 2.
The test fails with a module whose `set` does not read a stored scalar.
