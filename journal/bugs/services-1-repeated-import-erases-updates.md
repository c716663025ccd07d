# services-1: a repeated `import --replace` erases later updates

**Found by** a model, as the tester "services".

**Symptom.** A count of 123 returned to the exported 100, with exit code 0.

**Cause.** `StartImport` looked for the finished import only without `may_replace`, and `FinishImport` took an equal checksum
as a permission to replace.

**Fix.** The group refuses an unforced replacement by the export that created the service. The client first starts the import
without `may_replace`, and so reports it as finished without sending a page.

**Test.** `repeated_replacing_import_keeps_later_updates_unless_it_is_forced`.
`replacement_of_another_service_or_of_unfinished_work_must_be_forced` asserted the bug, and now asserts the refusal.

**Cost.** One more request per replacing import. A service records only its last import, so after the files A and B,
importing A again is a new replacement.
