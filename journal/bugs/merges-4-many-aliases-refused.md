# merges-4: An unchanged enum with many aliases exhausts the schema check

**Found by** a model, as the tester "merges". The fix of [shapes-5](shapes-5-reused-alias-changes-variant.md) caused it.

**Symptom.** Four storage fields contained an enum of 249 variants with two aliases each. A new `Option` field was refused as "too large to compare".

**Cause.** Each alias searched all written names, which cost about 11 million of the 40 million fuel per field.

**Fix.** The written names of an enum are indexed once per comparison.

**Test.** `unchanged_enum_with_many_aliases_fits_the_budget`.

**Cost.** None.
