# A stored `Encoded<T>` reads as another value, or not at all (suspects-5, porter-2)

Found by the model testers "suspects" and "porter".

**How it showed.** A charge in an untagged enum read as a refund, at once or after an upgrade had inserted that variant. A tagged enum with an `i128` was stored and never
decoded. Version 3 refused both writes.

**Cause.** `Encoded::new` only encoded, and the schema described it as `Dynamic`, so no upgrade looked at it.

**Fix of the write.** `Encoded::new` decodes its bytes, and compares the fingerprints of both values: all that serde shows, and the discriminant of each type that the decoder
sees. Requiring `PartialEq` would be exact, but would stop existing services from compiling. Comparing bytes would miss `Large(5)` beside `Small(5)`, and refuse hash tables.

**Fix of the upgrade.** The schema marks each `Encoded<T>`, the scan collects their items, and `__schema` of the new module re-encodes them.

| Choice | Rejected option | Reason |
|---|---|---|
| The mark is the longest encoding of the tag of `Dynamic` | A new tag | A group of version 4 must import the module |
| The group extracts the items | The module decodes whole values | That links a second decoder of each stored type into every module |
| An item also passes if both modules give the same result | Only equality with the item | A client can store any item and would block all upgrades, and a confirmed change would be refused again |
| Null fields and order do not count | Equal bytes | Adding an `Option`, or having a hash table, would need an option |
| The writes of a transaction are checked after its task | In its commit, or in the next step | No guest can run in a commit, and a backlog would have no bound |
| No drain | Draining each module that has an `Encoded<T>` | One long sleep would block all upgrades of such a service |

**Tests.** `encoded_refuses_a_value_that_does_not_decode_to_itself` in `ssc-sdk`, and the two `upgrade_refuses_an_encoded_item_*` in `ssc-execution`. All failed without the checks.

**Cost.** `Encoded::new` also decodes once and serializes twice. `T` must implement `Serialize` and `DeserializeOwned`. Each upgrade scans the fields that contain one,
at 32 KiB of items per block. The record of a pending upgrade is followed by its review; one of version 4 has none.

**What remains** is in docs/sdk.md and docs/services.md: variants that serde shows alike, and later writes of suspended invocations.

The model tester "dowel" found two costs. One is [dowel-4](dowel-4-encoded-value-becomes-unwritable.md), and the other is [dowel-6](dowel-6-first-rebuild-needs-a-confirmation.md).
