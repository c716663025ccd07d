# keys-6: `deploy --undo` cannot return to the module of an import that was staged before the migration

**Found by** a model, as the tester "keys".

**Symptom.** After the import had finished and another module was deployed, the undo failed with "group 0 has no module".

**Cause.** An import gives its namespace access to its module when it starts. The migration did that only for the modules of services.

**Fix.** The migration also grants the module of each staged import.

**Test.** `conversions::tests::migrated_state_records_its_last_request_and_the_namespaces_of_its_modules`.
It fails without that grant.

**Cost.** None.
