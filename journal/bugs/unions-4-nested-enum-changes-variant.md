# unions-4: An upgrade changes the variant of an untagged enum within another

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "unions". Version 2 has it too, and the fix of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md) missed it.

**Symptom.** Within `One(Entry) | Many(Vec<Entry>)`, or an `Either` within an `Either`, a deposit became a refund once `order` was an `Option`.

**Cause.** The final error of the inner enum was among the errors of the outer one, so the probe attributed it to the outer one.

**Fix.** That error belongs to the item if the item repeats the errors of a newtype variant, or if the error occurs more often than in the probe of the outer enum.

**Test.** `change_of_an_enum_that_two_variants_contain_is_found_exactly`, `change_of_a_generic_enum_within_itself_is_found_exactly`.

**Cost.** In 1,889 generated native comparisons of nested enums, missed changes fell from 70 to 27, and false refusals from 42 to 35. Five of those are new, each for an `Either` within an `Either` whose
struct variant reads a list; see [unions-2](unions-2-inner-error-counts-as-variant.md).

**Open.** In all 27, `T` gets a variant `Bytes(Vec<u8>)`, so that `Many([1])` becomes `One(Bytes([1]))`. Serde calls both variants "a sequence", so no name shows which one is new.
