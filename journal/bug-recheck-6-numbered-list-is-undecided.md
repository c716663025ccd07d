# recheck-6: a list whose validation relates its elements hides a changed variant, or is refused

**Status.** Open. [numbered_list_is_undecided.py](../known-bugs/evolve/numbered_list_is_undecided.py) is expected to fail.

**Found by** a model, as the tester "recheck". The fix of unions-3 reopened this case of [shapes-4](bug-shapes-4-upgrade-changes-untagged-variant.md).

**Symptom.** A list of 40 entries needs at least 2, with consecutive numbers. After an upgrade, a `Deposit` in it read as a `Refund`. A harmless upgrade was refused.

**Cause.** The fragment keeps 2 elements, and no later one fits there. `compare_value` then returns `Undecided`, which passes if the traces have equal lengths.

**Not tried.** The comparison could use the whole list in that case, as it did before.
