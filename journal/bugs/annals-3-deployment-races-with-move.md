# annals-3: `ssc deploy` fails with "upload it first" if the service moves meanwhile

**Found by** a model, as the tester "annals". Version 2 has it too.

**Symptom.** While a service moved back and forth, a deployment with its module file exited with 4.

**Cause.** The client uploaded once. A handoff between the upload and the second attempt left the unused module in the old group.

**Fix.** `submit_with_module` uploads again whenever another group rejects the command for a missing module, within the client's limit of hops. A rollout does the same.

**Test.** `module_is_uploaded_again_if_its_service_moves_before_the_deployment` in `ssc-client` fails without the fix.

**Cost.** One more upload per such move. No attempt failed.
