# recheck-2: other aliases in a list hid a reused one

**Found by** a model, as the tester "recheck". The fix of merges-1 had reopened this case of [shapes-5](shapes-5-reused-alias-changes-variant.md): a timer ran with another variant.

**Cause.** Equal texts of two enums were one candidate, and the unordered pairs of five aliases filled all 16 slots.

**Fix.** A candidate has a position, and unordered pairs get at most half of the slots. No attempt failed.

**Test.** `other_aliases_in_a_list_do_not_hide_a_reused_one` fails without the fix.

**Cost.** Up to 32 probes per value instead of 16. Further candidates are not examined.
