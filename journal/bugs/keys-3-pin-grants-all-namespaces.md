# keys-3: a pin for one namespace opens the module to all namespaces of the key

**Found by** a model, as the tester "keys".

**Symptom.** A key that owned `dev` and, with a tenant, `shop` ran `ssc module pin dev FILE`. The tenant could list and use the module.

**Cause.** The client sent `UploadModule`, which names no namespace and so is for all that its sender owns.

**Fix.** The client sends the new action `UploadNamespaceModule`. Deployments already uploaded for one namespace. `UploadModule` keeps its meaning, because
programs upload with it for services that create other services.

**Test.** `lifecycle::upload_for_one_namespace_gives_no_access_to_another_namespace_of_its_sender`.

**Cost.** One more variant of `Action`.
