# clients-14: a developer of one namespace can download the modules of all others

**Found by** a model, as the tester "clients".

**Symptom.** The owner of `shop` took a digest from `ssc module list`, created a service from it, and exported that.

**Cause.** A group stores each module once, and any digest could be listed and deployed.

**Fix.** A group records the namespaces for which a module was uploaded or has run (`management/module_access.rs`). A creation, an upgrade, an import, a pin and the
listing treat any other module as missing. Clients then upload it, which proves that they have it. Moves and the migration give each service's namespace its modules.

**Test.** `lifecycle::module_is_usable_only_in_the_namespaces_that_have_uploaded_or_run_it`, and
`conversions::tests::migrated_state_records_its_last_request_and_the_namespaces_of_its_modules`.

**Cost.** A new table. A page of the listing may visit all modules of the group. A module that was unused at the migration has no known uploader, and stays
open to all until its first use or its deletion.
