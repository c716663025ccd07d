# deploy-9: a new optional field aborts an invocation that writes a large map

**Found by** a model, as the tester "deploy".

**Symptom.** The invocation failed with `Aborted`, and the upgrade of an idle service was refused.

**Cause.** `count_lost_parts` searched linearly for each key or element, and the check of a resumed transaction took
exhausted fuel for a loss.

**Fix.** Keys and elements are indexed by their hashes. A resumed transaction fails only for an observed loss, because
deployed modules keep the quadratic query, and an abort skips the rest of a started invocation.

**Test.** `optional_field_is_added_to_thousands_of_structs_in_one_opaque_value`.

**Cost.** Beside a deployed module with the SDK of version 2, a value or timer beyond the fuel of that check commits unchecked. A rebuilt one
[fails the transaction](lead-32-exhausted-check-passes.md).
