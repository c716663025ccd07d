# services-21: a field that values omit becomes required

**Found by** a model, as the tester "services".

**Symptom.** The 65th record failed with "missing field `roles`".

**Cause.** A field counted as stored even if it was optional for its writer.

**Fix.** A required field needs a required one in the writer; see
[services-4](services-4-second-rename-resets-a-field.md). Otherwise the stored values decide.

**Test.** `accepted_upgrade_keeps_each_marker_with_its_field_and_ordinary_edits_are_accepted`, which fails without this rule.

**Cost.** Removing a default scans the field.
