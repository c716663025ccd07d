# shapes-7: The rollback of a new `Option` field aborts an invocation if the value still has a removed field

**Found by** a model, as the tester "shapes". Version 2 refuses an upgrade of the setup.

**Symptom.** A struct with a tagged enum lost `legacy` in one upgrade and got `note` in the next. A transfer that was suspended during the rollback
failed with `Aborted`, which left a balance of 70 instead of 100. Both upgrades during one suspension had that effect too.

**Cause.** `LossMetric::Misread` takes a skipped key beside a default for a rename, also outside the opaque type, where the formats exclude one.

**Fix.** The check first removes the fields that the earlier module skips and that are outside the opaque types of both formats.

**Test.** `resumed_transaction_may_skip_a_field_and_miss_another_outside_an_opaque_type`.

**Cost.** If the formats differ, the group parses each opaque value that a resumed transaction reads up to twice more.
