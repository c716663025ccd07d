# builder-1, builder-10: hidden data was recorded without its type and its owner

**Found by** a model, as the tester "builder".

**Symptom.** After an undo, a release that inserted a field into an `array` struct or changed a default was accepted, and a stored fee read as
a tax (builder-1). A release that added one field name to two structs could not be deployed again while an invocation slept (builder-10).

**Cause.** The service recorded only the key layout of a hidden storage field, and a name and a digest for a hidden member. The scan had no
previous type to compare, and equal names in unrelated types conflicted.

**Fix.** The service records the [types](../earlier-types.md) of hidden fields, and each hidden member with its type, its default and the type that
owns it. The plan, the scan and the drain use them.

**Test.** `hidden_data_is_checked_against_the_type_that_wrote_it` and `hidden_member_conflicts_only_with_the_type_that_owns_it`.
`invariant_needs_each_check` finds a changed default in history 18 if the scan ignores the recorded types.

**Cost.** The formats of a service hold a copy of each storage type that has a hidden member, within their 128 KiB. A name that was hidden
keeps its default for as long as its storage field has data. What version 4 has hidden has no recorded type, and gets the [samples of a port](dowel-8-data-hidden-by-version-4.md).
