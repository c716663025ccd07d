# sleepers-5: a tagged enum could become an `Option` during a suspension

**Found by** a model, as the tester "sleepers". The new module stored `None`, and the resumed invocation trapped.

**Cause.** The fix of [shapes-3](shapes-3-removed-field-loses-refund.md) assumed that each opaque type may read a null.

**Fix.** An internally tagged enum does not, so that change is refused during a suspension, as for other types. No attempt failed.

**Test.** `tagged_enum_does_not_become_an_option_during_a_suspension` fails without the fix.

**Limit.** No format shows this for an untagged enum, or for a field within an opaque type.
