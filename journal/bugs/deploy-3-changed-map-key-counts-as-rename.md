# deploy-3: a changed map key within an opaque value counts as a rename

**Found by** a model, as the tester "deploy".

**Symptom.** `{Pound: 500}` read as `{Unknown: 500}`.

**Cause.** The fix of services-14 took every CBOR map for a struct, and changed the assertion that contradicted it.

**Fix.** A rename needs proof: the type must refuse the value with both keys. A collection accepts it.

**Test.** `opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails`, and
`removed_and_changed_parts_are_lost_but_added_and_moved_ones_are_not`, which has its earlier assertion again.

**Cost.** One more decoding per pair of names and page of values.
