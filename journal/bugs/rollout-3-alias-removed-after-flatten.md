# rollout-3: an alias that a flattened struct has written can be removed

**Found by** a model, as the tester "rollout".

**Symptom.** An order of 500 read as 0.

**Cause.** The fix of deploy-10 counted only the names that formats show, and an opaque format shows none.

**Fix.** Every alias counts as stored if a recorded opaque format lacks the field.

**Test.** `alias_that_an_opaque_format_may_have_written_needs_a_complete_scan`.
It fails without that rule.

**Cost.** Removing such an alias needs a complete scan.
