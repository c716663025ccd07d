# recheck-6: a list whose validation relates its elements hid a changed variant, or was refused

**Found by** a model, as the tester "recheck". The fix of unions-3 had reopened this case of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md).

**Symptom.** A list of 40 entries needs at least 2, with consecutive numbers. After an upgrade, a `Deposit` in it read as a `Refund`. A harmless upgrade was refused.

**Cause.** The fragment kept 2 elements, and no later one fitted there. That was `Undecided`, which passes if the traces have equal lengths. A fragment with one
element skipped such elements, as in a short list that is numbered from 0, or a tagged struct with over 32 optional fields.

**Fix.** Such an element is appended to the fragment, and compared even if the validation then fails, because its errors precede that failure. If a module panics
or stops at the element, the whole value is compared.

**Test.** `change_in_a_list_whose_validation_relates_its_elements_is_found_exactly`, `numbered_list_is_compared_in_linear_time`,
`change_in_a_late_field_of_a_large_tagged_struct_is_found_exactly` and `change_behind_a_rejected_key_is_found_exactly` fail without the fix.

**Cost.** One more probe per such element. The comparison of a whole value takes quadratic fuel, within the budgets of shapes-4.

**Failed attempt.** With the error of the validation left in the trace, it counted as that of a variant, and a harmless upgrade was refused.
