# suspects-25: the import of timers with a rare cron expression stalls the group

**Found by** a model tester, by reading, and then on real processes of version 4.

**Symptom.** A neighbour waits 2 s while 12,000 timers `0 0 29 2 +4` are imported.

**Cause.** The import searched the next match of each expression only to validate it, and every search cost the same fuel, whether it passed one day or 28 years.

**Fix.** The import only parses the expression. One that matches no date can come only from an edited export, and its timer ends after the pending run. Setting a timer and ending its run now cost the block 50 fuel per searched day, outside the fuel limit of the transaction.

**Test.** `search_of_a_cron_expression_is_charged_by_its_days` fails without the fix. `imported_schedule_is_checked_without_a_search_and_ends_if_nothing_matches` pins the new check.

**Cost.** A yearly timer pays 18,000 fuel more per run, beside 200,000.
