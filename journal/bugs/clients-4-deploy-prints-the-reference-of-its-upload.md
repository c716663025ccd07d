# clients-4: the lookup after `ssc deploy` reports the success of its upload

**Found by** a model, as the tester "clients".

**Symptom.** `ssc deploy` exited with 6. The printed `ssc lookup` exited with 0, and the service still ran the old module.

**Cause.** A deployment is up to three requests: an attempt, the upload of the missing module, and a second attempt. An error of the upload carried the upload's reference.

**Fix.** An error of `submit_with_module` names only a request with the caller's action. After an unknown upload, that is the first attempt, whose lookup
is the certified rejection. This covers `ssc service create` and imports too.

**Test.** `unknown_upload_gives_the_reference_of_its_deployment` in `ssc-client` failed before.

**Cost.** None. No attempt failed.
