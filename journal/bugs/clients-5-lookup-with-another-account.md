# clients-5: the printed lookup says "never ran" for an update that ran

**Found by** a model, as the tester "clients".

**Symptom.** `ssc call --key alice.key` timed out. The printed `ssc lookup` used the default key, and exited with 4.

**Cause.** A request ID covers the account and the cluster, and the reference had neither. So the group certified the absence of another request.

**Fix.** The reference ends with 8 bytes of the request ID. `ssc lookup` reports a result only if it has computed the same ID, and otherwise exits with 6 and names the
options. A reference without that part can still find a request, and never proves an absence. The printed command has `--key`, `--delegation` and `--cluster`.

**Test.** `lookup_says_never_ran_only_about_the_request_of_its_reference` in `ssc-cli` got exit code 4 before.

**Cost.** References are 17 characters longer. `Client::lookup` still relies on its caller for the sender's key. No attempt failed.
