# lead-26: an upgrade from a `Vec` to a set drops duplicates

**Found by** a model, by reading.

**Symptom.** The upgrade was accepted, and the new module read `[1, 1]` as `{1}`.

**Cause.** Both types have one format. The round trip let two stored elements match one read element, and the group ignored all losses of a field that is not opaque.

**Fix.** The round trip reports `DROPPED_DUPLICATES`, for which the group refuses the upgrade. [Some cases](leads.md) remain.

**Test.** `set_reports_the_duplicates_that_it_drops` in `ssc-sdk`, and `upgrade_is_refused_if_a_set_would_drop_stored_duplicates` in `ssc-execution`, whose modules are stubs.

**Cost.** The new module must be built with this SDK.
