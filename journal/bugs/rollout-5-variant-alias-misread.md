# rollout-5: After a variant rename with an alias in a plain enum, a suspended invocation reads `Unknown` and commits

**Found by** a model, as the tester "rollout".

**Symptom.** `Open` was renamed to `Unpaid` with an alias during an await. The invocation read an order of 500 as the
`#[serde(other)]` variant, and committed a payment of 0.

**Cause.** A format listed the names and aliases of an enum without their variants, so a rename looked like a new variant. Reads
of a field without an opaque type were not checked.

**Fix.** The tracer groups the names by the discriminant that they select (`variant_aliases`). A resumed transaction fails if it
has read a name that its module lacks, and that the deployed module groups with a name that it has. The formats decide this, so
it also covers an earlier module with the SDK of version 2. A new variant still reads as `other`.

**Test.** `resumed_transaction_fails_exactly_if_it_decodes_a_renamed_variant`.

**Cost.** A deployed module with the SDK of version 2 shows no groups, so it is probed ([schema-6](schema-6-new-variant-aborts-version-2-module.md)).

**Rejected.** Refusing the upgrade: a format does not show which name is written, so an added alias would be refused too.
