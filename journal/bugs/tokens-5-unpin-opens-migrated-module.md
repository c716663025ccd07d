# tokens-5: removing a pin of version 2 opens the module to every namespace

**Found by** a model, as the tester "tokens". The fix of relay-8 introduced it.

**Symptom.** After a migration and `ssc module unpin dev DIGEST`, a key that owned only `shop` listed the module.

**Cause.** A migrated pin has no grant, and an unused module without grants is open to all, because version 2 recorded no uploader.

**Fix.** A namespace that had the pin keeps its access as a grant.

**Test.** `removal_of_a_migrated_pin_opens_the_module_to_no_other_namespace` runs the released binary, and failed before.

**Cost.** None. No attempt failed.
