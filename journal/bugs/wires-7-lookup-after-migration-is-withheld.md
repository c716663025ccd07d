# wires-7: after the migration, a device gets `withheld` for the lookup of its own update

Found by a model, as the tester "wires". The fix of [known-15](known-15-lookup-outside-the-scope.md) introduced it.

**Cause.** A lookup needs the record of the service, which versions 1 and 2 never wrote and a migration cannot derive.

**Fix.** The migration stores the last expiry of its requests. Up to that expiry, a request without a record is a migrated one, and every device of its account
may look it up. Version 3 writes a record for each request that it accepts with such an expiry.

**Test.** `conversions::tests::migrated_state_records_its_last_request_and_the_namespaces_of_its_modules` covers the conversion, and fails without it. Only the tester's script covers the lookup.

**Cost.** Until the migrated outcomes expire, a device can read those outside its scope, as it could before the migration.
