# sleepers-3: unknown variants abort invocation

**Status.** Open. [unknown_flags_abort_invocation.py](../known-bugs/evolve/unknown_flags_abort_invocation.py) is expected to fail.

**Found by** a model, as the tester "sleepers". The fix of [shapes-1](bug-shapes-1-resumed-invocation-merges-entries.md) caused it.

**Symptom.** An accepted upgrade added two flags and stored both in a `BTreeSet`. A resumed invocation that used only the amount beside it got `Aborted`.

**Cause.** The earlier module reads both flags as one element, and `has_merged_entries` fails each read of such a value.

**Not attempted.** The group cannot see which decoded fields the code uses, and one that counts the flags would commit a wrong result. A pause before the upgrade avoids it.
