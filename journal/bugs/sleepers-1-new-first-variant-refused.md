# sleepers-1: a new first unit variant of an adjacently tagged enum was refused during a suspension

**Found by** a model, as the tester "sleepers". The fix of [shapes-3](shapes-3-removed-field-loses-refund.md) introduced it.

**Cause.** The format of such an enum is the struct of its first variant, so the content seemed to have become optional.

**Fix.** A field counts as newly optional only if both formats describe the same variant. No attempt failed.

**Test.** `adjacently_tagged_enum_gets_a_first_unit_variant_during_a_suspension` fails without the fix.

**Cost.** A struct of an enum and one other field has the same format. If one upgrade changes its first variant and lets it omit that field, it is accepted.
