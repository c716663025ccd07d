# rollout-4: an undo resets a field that was written under its alias

**Found by** a model, as the tester "rollout".

**Symptom.** Orders of 200 and 300 read as 0.

**Cause.** Formats come from `Deserialize`, so the fix of deploy-10 missed a name of `rename(serialize)`.

**Fix.** For each struct with an alias, the SDK decodes and encodes a sample, and lists the written name first. If no sample is
valid, every alias of the format counts as stored (`may_write_alias`).

**Test.** `alias_is_removed_without_a_scan_only_if_the_serializer_does_not_write_it`.

**Cost.** Removing an unused alias from a type that refuses all samples needs a complete scan.

**Earlier attempt.** A scan of up to 40 million fuel missed later values, and those of a suspended invocation. It remains the only
check for a module with the SDK of version 2: `alias_that_a_serializer_has_written_cannot_be_removed`.
