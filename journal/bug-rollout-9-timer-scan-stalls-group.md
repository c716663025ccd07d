# rollout-9: One upgrade of a method body stops the group for up to 4 s, and is then refused

**Found by** a model, as the tester "rollout".

**Symptom.** With 30,000 timers of 1 kB and an unchanged tagged parameter, an upgrade stopped the group for 4 s and was refused.

**Cause.** No format proves an opaque type unchanged, so the new module decoded each argument, for up to 10 billion fuel.

**Fix.** If the signatures show no change, the group decodes only an argument with a key, name, item type, length or integer width
that no earlier one has at that position, within the same variant (`timer_check/coverage.rs`). The others share the budget of
compatible types.

**Test.** `many_opaque_timers_take_bounded_fuel_and_each_structure_is_decoded`.

**Cost.** Beyond that budget, a stricter validation within an opaque type is found only in the first 512 values of a position. A
visible change of the parameters still decodes each argument, and the group still reads all of them in one block.
