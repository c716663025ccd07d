# An early run shifted an interval timer for good

**Found by** the first simulator seeds with recurring timers: a timer of 186 ms ran after 186 and 218 ms, and from then on about 63 ms after each multiple.

**Cause.** A timer is due in timer time, and its occurrences are block times. A move between groups whose clocks differ can therefore make a run end before its
occurrence. The distance from the occurrence saturated at 0, so the next one was an interval after that end. Cron expressions already had a rule for early runs.

**Fix.** Both kinds take the first occurrence after the end of the run, other than the one that has just run. The early run itself remains.

**Test.** `interval_keeps_its_phase_after_an_early_or_late_run`.
