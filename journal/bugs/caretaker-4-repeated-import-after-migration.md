# caretaker-4: repeating an import that version 1 completed erases later updates

**Found by** a model, as the tester "caretaker".

**Symptom.** After the migration, the same `ssc service import --replace` printed "imported", and an acknowledged update was gone.

**Cause.** Version 1 recorded the checksum of the file. The client now adds a head page to such a file, so the import had another checksum.

**Fix.** If the name is taken, `import_service` also asks whether an import with the checksum of the file has created the service.

**Test.** `repeated_import_of_the_old_binary_keeps_later_updates::version_1` fails without the fix.

**Cost.** One more request for a file of version 1.
