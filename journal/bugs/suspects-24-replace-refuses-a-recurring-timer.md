# suspects-24: `import --replace` refuses the export of a service with a recurring timer

**Found by** a model, as the tester "suspects".

**Symptom.** One interval after the export, the import needed `--paused`, even with `--force`.

**Cause.** Every overdue timer refused it, because the replaced service may have run that timer.

**Fix.** For a recurring timer, the replaced service shows which occurrences have run. If it has a timer of that name and recurrence, the imported one continues with
the first occurrence that has not started. One run for the missed occurrences would have repeated a job, and skipping to the next one would have lost the
occurrence that a paused service still owes.

**Test.** `replacing_import_skips_exactly_the_occurrences_that_the_replaced_service_has_run`.

**Cost.** More than 1,024 overdue timers, or [16 MiB of them](burin-3-import-exceeds-memory.md), still need `--paused`.
