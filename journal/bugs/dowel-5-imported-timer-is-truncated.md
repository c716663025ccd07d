# dowel-5: an import runs the timer of an undone module with a truncated argument

**Found by** a model, as the tester "dowel".

**Symptom.** After `--allow-incomplete` and an import, a timer with a refund of 30 stored 0.

**Cause.** An export has no withdrawn modules, and own work skipped the check for withdrawn members.

**Fix.** Own work for which no withdrawn module is kept gets the same check as any call. The timer then counts as failed, with the member in the error report. It runs whole
if a module that reads it is deployed first. Refusing the import would have made a backup unusable because of one timer.

**Test.** `imported_timer_that_needs_an_undone_module_fails_unless_a_module_reads_it`, which failed without the fix.

**Cost.** The check first applied to all own work, and dropped a timer without any import ([flint-3](flint-3-undo-drops-a-timer.md)).
