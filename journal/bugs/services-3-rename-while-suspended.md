# services-3: a rename during a suspension makes a record undecodable

**Found by** a model, as the tester "services".

**Symptom.** Every read failed with "duplicate field `note`".

**Cause.** The earlier module read its field as absent, wrote it, and kept the new name as an unknown field. The checks took
only the new module as a reader.

**Fix.** The invocation table counts suspensions per module. An upgrade is refused if such a module does not know a name that
the new one writes, or would round its `f64`. A new variant or a wider integer stays accepted, because the earlier module
fails on it instead of misreading it. Opaque types and forced upgrades get the check of
[services-6](services-6-opaque-change-while-suspended.md).

**Test.** `accepted_upgrade_keeps_each_marker_with_its_field_and_ordinary_edits_are_accepted`, which fails at seed 5 without
this rule.

**Cost.** A rename needs a pause, or two deployments. Each suspension updates one more hash map entry.
