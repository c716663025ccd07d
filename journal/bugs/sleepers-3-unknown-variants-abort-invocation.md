# sleepers-3: unknown variants abort invocation

**Status.** Fixed by [declared values](../declared-codec.md). An open set element does not compile, and no check aborts an invocation: `compile_errors_name_the_type_and_the_remedy` in `crates/ssc-sdk/tests/values/`.

**Found by** a model, as the tester "sleepers". The fix of [shapes-1](shapes-1-resumed-invocation-merges-entries.md) caused it.

**Symptom.** An accepted upgrade added two flags and stored both in a `BTreeSet`. A resumed invocation that used only the amount beside it got `Aborted`.

**Cause.** The earlier module reads both flags as one element, and `has_merged_entries` fails each read of such a value.

**Not attempted.** The group cannot see which decoded fields the code uses, and one that counts the flags would commit a wrong result. A pause before the upgrade avoids it.
