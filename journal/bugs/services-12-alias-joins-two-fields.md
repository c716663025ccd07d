# services-12: an alias joins two stored fields

**Found by** a model, as the tester "services".

**Symptom.** Records with `phone` and `mobile` failed with "duplicate field".

**Cause.** Two written fields could pair with one field of the reader.

**Fix.** The traversal of [services-4](services-4-second-rename-resets-a-field.md) reports two written names of which
neither is an alias of the other, also across formats. The stored values then decide.

**Test.** `accepted_upgrade_keeps_each_marker_with_its_field_and_ordinary_edits_are_accepted`, which fails without this rule.

**Cost.** Such an upgrade scans the field.
