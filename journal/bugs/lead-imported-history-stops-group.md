# An export that version 4 has imported can stop a group of version 5

**Found by** a model, as the tester "keel", by reading the fix of [hasp-6](hasp-6-export-has-module-ids.md). No run has shown it.

**Cause.** Version 4 stores the interface history of an edited export unchecked. An export or an upgrade in version 5 then treated a malformed one, or the ID of a missing module in it, as a damaged state.

**Fix.** One function decodes the stored history. It ignores a malformed one, and the modules of one that version 5 has not written.

**Test.** `history_that_version_4_has_imported_has_no_module_and_no_error`.

**Cost.** None.
