# devices-1: a revoked device gets a stored reply if the method rewrites the entry of its signer

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

**Found by** a model, as the tester "devices", in the fix of [retries-3](retries-3-entry-per-device-withholds-outcome.md).

**Symptom.** A service admitted devices by an entry that each payment updated. After that entry was removed, the phone and a tablet that never had one both got the reply.

**Cause.** Rewritten entries were subtracted from the recorded hits, so the admitted update looked like a device without an entry.

**Fix.** The record has all hits. A trial needs at least as many, and only entries that it rewrites may add to them.

**Test.** `device_whose_entry_the_update_rewrites_gets_the_outcome_only_while_it_has_that_entry` in `ssc-execution` disclosed the reply before.

**Cost.** None. No attempt failed.
