# A later timer takes the mark of an imported one (reamer-3, reamer-4)

**Found by** a model, as the tester "reamer".

**Symptom.** After the import of an incomplete export, the deployed module set a timer with the method and the argument of an imported timer of an undone module. If the new one was due first, it failed, and the imported one ran with a rounded `f64` (reamer-3). A schedule that replaced an imported one failed at each occurrence (reamer-4).

**Cause.** The [marks](lead-imported-timer-is-rounded.md) were counts by method and argument hash in the history of the service. They identified no timer, and only the start of a one-time timer ended one.

**Fix.** The import sets `MethodTimer::is_unchecked` in the record of each timer that the export lists, and a starting timer is checked exactly if its record has that flag. The flag follows the record through moves and occurrences, and ends with it. A timer that a module sets never has it, even if it continues a schedule. The counts and their updates are deleted. Each export computes its list anew from the pending timers.

Reading showed a third fault: a marked timer ran unchecked on the deployed module if a later undo had withdrawn another module with its method. It is now checked there too.

**Options.**

| Option | Result |
|---|---|
| Mark keys or a sequence limit | Not built: each occurrence of a schedule gets a new key, and a continued schedule keeps its key |
| Fail the timers at the import, without marks | Not built: it loses the timers that a module which is deployed first would read |
| A flag in the entries of an export | Not built: it is exact, but needs new kinds of `StateEntry`, and the pages are read later than the withdrawn modules |
| A flag in the record, from the list of the export | Chosen |

**Limits.** The list identifies a timer by method, name and argument. So an import also checks other timers *of the same export* in two cases: all of the listed methods from 256 different timers on, and an unnamed duplicate of a marked timer in a second export. A group of version 4 sets no flag when it imports.

**Tests.** `new_timer_runs_before_an_imported_one_with_its_argument_fails` and `imported_schedule_fails_until_the_deployed_module_sets_it_again` failed without the fix. `imported_timer_is_not_rounded_beside_a_later_undone_module` failed without its condition.

**Cost.** Two bytes in the record of a marked timer. Each export of a service that was imported with marks scans its timers once more.
