# revise-1: An invocation is aborted for reading a value that its own module wrote

**Found by** a model, as the tester "revise". It was a regression of the fix of [types-3](types-3-catch-all-variant-hides-misread.md).

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and the group drains such an invocation (`change_that_a_suspended_module_cannot_share_needs_a_drain_even_with_force`).

**Symptom.** Within a tagged enum, a JSON value or a map became a struct, or a text an enum with `#[serde(other)]`. A suspended transfer was aborted and lost its refund.

**Cause.** A name that the earlier module reads as data is a misread if the deployed module has a fallback for it. The check assumed one for each field of a
plain struct, and took `#[serde(other)]` for one.

**Fix.** Each field is probed. The fallback must keep the probed name as data, as the earlier module did.

**Test.** `untyped_value_that_gets_a_type_is_no_misread`.

**Cost.** One more decoding per name that the earlier module reads as data.

**What remains.** If the new type has such a catch-all, both round trips are the same as after a rename with an alias, because serde shows no alias there.
Accepting that would undo the fix of types-3, where a wrong value commits. `untyped_value_that_gets_a_type_with_a_catch_all_is_no_misread` is expected to fail.
