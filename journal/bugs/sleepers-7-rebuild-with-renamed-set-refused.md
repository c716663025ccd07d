# sleepers-7: the rebuild of a service with a renamed set is refused after a migration

**Found by** a model, as the tester "sleepers". The fix of [pending-3](pending-3-equal-elements-with-different-encodings.md) caused it.

**Symptom.** With 160,000 sets of tuples that were stored under an alias, the deployment got "too much data to check for duplicates".

**Cause.** The SDK of version 2 counts a field under an alias as one lost part. Both probes of `was_list` thus had the same loss, as they do for a list.

**Fix.** A third probe loses a part in a list as well as in a set. If its result is also the same, the probes show nothing, and the digests decide.

**Test.** `set_under_an_alias_is_no_former_list`. Without the comparison of the third probe, its deployment gets `Conflict`.

**Cost.** One more query per set in the type.
