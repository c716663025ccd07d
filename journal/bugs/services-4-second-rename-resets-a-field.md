# services-4: a second rename resets a stored field

**Found by** a model, as the tester "services".

**Symptom.** After `points`, `credits` and `balance`, each with an alias for its predecessor only, a balance of 500 read as
0.

**Cause.** Each recorded format was compared alone. Against the first, the third had a removed field and an optional new one.

**Fix.** One traversal pairs the new type with all recorded formats, and follows chains of aliases
(`management/schema/positions.rs`). If a field lacks one of its earlier names, no stored value may use that name. The
deployed format is known to read all values, so a difference that it shares causes no second scan.

**Test.** `accepted_upgrade_keeps_each_marker_with_its_field_and_ordinary_edits_are_accepted`, which fails without this rule.
It has 300 seeds; one run of 3,000 passed.

**Cost.** Removing an alias scans the field.

**Failed attempt.** Reporting a lost and a gained field against formats other than the deployed one refused a new optional
field after the removal of another, at seed 70 of that test. The two histories have equal formats, so a rename in two steps
without an alias is accepted. Its data stays under the old name.
