# sectors-3: `ssc stream repair --between` exits with 0 and repairs nothing while a group is down

**Found by** a model, as the tester "sectors".

**Symptom.** Both groups had applied an earlier repair, and one was down. The command reported that this group would apply the update by itself, but had signed none.

**Cause.** The fix of [lead-24](lead-24-repeated-repair-signs-twice.md) took a group that does not answer as having applied no repair.

**Fix.** The command waits only for a repair that an answering group has yet to apply. If the decision depends on a silent group, it signs nothing and fails with that cause.

**Test.** `repeated_repair_between_two_groups_signs_nothing_until_both_have_applied_the_first` in the end-to-end tests.
It fails if a silent group counts as pending.

**Cost.** A repetition while a group is down exits with 1, also if the first repair is still pending there. No attempt failed.
