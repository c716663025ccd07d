# pending-3: after the SDK of version 2, a new set drops equal elements with different encodings

**Status.** Fixed by [declared values](../declared-codec.md). A set element with its own `Ord` does not compile: `compile_errors_name_the_type_and_the_remedy` and `duplicates_do_not_decode` in `crates/ssc-sdk/tests/values/`.

**Found by** a model, as the tester "pending".

**Symptom.** Beyond the decoding budget, an upgrade from `Vec<Vec<u32>>` to nested sets was accepted, and read `[[1, 2], [2, 1]]` as `[[1, 2]]`.
So was one to a set of structs that are ordered by their ID alone.

**Cause.** The formats of version 2 do not mark sets, so the group compares the elements itself. It took different bytes as proof of different elements.

**Fix.** It compares digests that ignore aliases and the order within structs, maps and sets. For a set of structs, tuples or collections, three probes of
the old module also show whether it was a list. The new module then decodes each value in which that set has several elements.

**Test.** `elements_are_equal_whatever_the_order_of_their_sets`, `module_compares_the_compound_elements_of_a_former_list`.

**Cost.** Three queries per set in the type.

**Limit.** The probes fail for scalar elements: the SDK of version 2 reports the same loss for a list and a set of those. Decoding all such values
would refuse ordinary rebuilds, as in [pending-4](pending-4-rebuild-with-set-refused.md). The probes also fail for a module of version 1, under an alias, and if
the old module loses exactly one part of the sampled element. In these cases, only the digests decide.
