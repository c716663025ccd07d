# rollout-10: a value that a scan has only prefetched aborts an invocation

**Found by** a model, as the tester "rollout".

**Symptom.** A tagged enum with `#[serde(other)]` gained a variant during an await. The invocation failed with `Aborted`,
although it decoded only the value before the one with that variant.

**Cause.** The host records each value of a scan page, and cannot see which of them the guest decodes.

**Status.** Open. The attempt recorded no value of a scan. An invocation then committed a misread value in
`opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails`. That is deploy-2, which is worse than
a reported failure, so the attempt was reverted. Pausing the service before the upgrade avoids the failure.
