# sequel-3: `cancel-import` after a move leaves the staged pages in the old group

**Found by.** The tester "sequel", with `cancelled_import_keeps_pages.py`. Version 2 has it too.

**Symptom.** A service moves while an import is staged for it. `cancel-import` succeeds, but the old group keeps the pages (S34).

**Cause.** The handoff ignored `Table::Import`, and later commands go to the new group.

**Fix.** The handoff discards the imports of all its names, also of those without a service. Such an import already had to start again.

**Test.** `handoff_discards_only_the_staged_imports_of_its_names`.

**Cost.** Each handoff scans the staged imports of the group.
