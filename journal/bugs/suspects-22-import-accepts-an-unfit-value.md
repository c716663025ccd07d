# suspects-22 (recorded-6): an import accepts a value that its module cannot decode

**Found by** a model, as the tester "suspects".

**Symptom.** An edited export replaced a service, whose reads then failed. Later upgrades trusted the value.

**Cause.** A page was checked only for its size and order.

**Fix.** Each value must decode with the module, and have only unknown members that the formats name (`lifecycle/import_checks.rs`). Otherwise the last
step refuses the import with the key. Such an export can be the only backup of a service that already had the value, so `--replace --force` still imports it
under a free name, where it replaces nothing.

**Test.** `import_of_a_value_that_its_module_cannot_read_replaces_no_service`.

**Cost.** An import takes the fuel of a scan. The arguments of timers are not checked, because a service may set one that fails.
