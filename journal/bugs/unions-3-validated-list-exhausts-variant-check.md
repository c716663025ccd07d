# unions-3: A list with a minimum length exhausted the check for untagged variants

**Found by** a model, as the tester "unions". The fix of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md) introduced it.

**Symptom.** A new variant was refused beside a list of 2,000 points whose `try_from` requires three.

**Cause.** The list did not decode with one element, so it was not truncated, and each scalar got a probe of the whole value.

**Fix.** Such a list keeps 2, 4, 8, 16 or 32 elements, and each removed element replaces the last of those. For a result that does not decode, see [recheck-6](recheck-6-numbered-list-is-undecided.md).

**Test.** `list_with_a_minimum_length_is_compared_in_linear_time`.

**Cost.** Up to five more probes per list. One without a valid prefix of such a length, such as a closed ring, still takes quadratic fuel, and needs `--unchecked-field` beyond the budget.
