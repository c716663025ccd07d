# rollout-12: A new optional field is refused for a `HashSet` of 500 structs within a tagged enum

**Found by** a model, as the tester "rollout".

**Symptom.** A new `Option` in the 500 elements of a `HashSet` was refused: "a value that is too large to check".

**Cause.** An element that had both moved and gained a field was searched linearly.

**Fix.** Elements are indexed by their nonzero scalars under the keys that both the stored and the decoded elements have.

**Test.** `moved_elements_are_paired_in_less_than_quadratic_time`.

**Cost.** Two more passes over an array that has a changed or moved element.
