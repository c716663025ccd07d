# relay-8: removing a pin gives its namespace access to the module

**Found by** a model, as the tester "relay".

**Symptom.** A key that owned `dev` and, with a tenant, `shop` pinned a module for `dev` and ran `ssc module unpin shop DIGEST`. The tenant could then list the module.

**Cause.** `pin_module` granted access whether it added or removed the pin.

**Fix.** Only a new pin grants access.

**Test.** `lifecycle::upload_for_one_namespace_gives_no_access_to_another_namespace_of_its_sender` failed before.

**Cost.** None. No attempt failed.
