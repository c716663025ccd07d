# rollout-10: a value that a scan has only prefetched aborts an invocation

**Found by** a model, as the tester "rollout".

**Symptom.** A tagged enum with `#[serde(other)]` gained a variant during an await. The invocation failed with `Aborted`,
although it decoded only the value before the one with that variant.

**Cause.** The host records each value of a scan page, and cannot see which of them the guest decodes.

**Fix.** In a resumed transaction, the SDK reports the entries that it has fetched and not decoded, and the key of a
`contains_key`, by a scan with a `max_count` of 0. The host counts the reads of each key, and checks those that remain. A new
import would have made the modules invalid for version 2, on which the tests of the migration run them.

**Test.** `resumed_transaction_fails_exactly_if_it_decodes_a_renamed_variant`, and
`opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails`.

**Cost.** One import per unfinished scan and per present key in a resumed transaction. The unused entries of a scan that is
held across an await still count.

**Failed attempt.** Recording no value of a scan let an invocation commit a misread value, which is deploy-2.
