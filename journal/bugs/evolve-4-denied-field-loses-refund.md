# evolve-4: A new field traps a suspended invocation whose struct denies unknown fields

**Found by** a model, as the tester "evolve". Version 2 has it too.

**Symptom.** After a new `Option` field and one deposit, a suspended transfer failed with "unknown field", and lost its refund.

**Cause.** `find_concurrent_conflict` ignored `deny_unknown_fields` in the format of the suspended module.

**Fix.** A new field in such a struct is refused while an invocation is suspended on that module.

**Test.** `field_is_not_added_while_a_suspended_module_denies_it`.

**Cost.** That change needs a pause. No format shows the attribute within an opaque type, where the invocation still fails.
