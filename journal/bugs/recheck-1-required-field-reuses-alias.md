# recheck-1: a required field could reuse an alias

**Found by** a model, as the tester "recheck". The fix of merges-1 had reopened this case of [shapes-5](shapes-5-reused-alias-changes-variant.md): a stored `net` of 100 read as 0.

**Cause.** The new module could not decode the probe without the required field, and the search took that for the rollback of a rename.

**Fix.** If the new module writes both names as fields of one struct, a probe that it cannot decode confirms the candidate. No attempt failed, and the fix has no cost.

**Test.** `required_field_may_not_reuse_an_alias` fails without the fix.
