# evolve-6: A `Decimal` in a stored struct makes the undo of a new `Option` field fail

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** The undo, or the removal of a field, was refused with "holds a value of which the module ignores or changes a part". With an `i64`, it was accepted.

**Cause.** One leaf that calls `deserialize_any` makes the storage field opaque, and the check of its values counted each skipped field as a loss, also one that the format shows.

**Fix.** Before it refuses a value, the group removes the struct fields outside the opaque types that the new format lacks. It accepts the value if the new module
loses nothing of the rest. The rules for formats decide about the removed fields, as they do without an opaque type. The search for a field that becomes a map entry
skips them too.

**Test.** `field_beside_an_opaque_type_is_removed_unless_that_type_loses_data`. Without the removal of those fields, it gets the refusal above.

**Cost.** A third decoding of such values, within the same budget.

**Limit.** A value is still refused if an earlier forced upgrade has left unknown data within its opaque part.
