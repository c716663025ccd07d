# plumb-5 and plumb-6: gets and scans stop a group while their service erases many range tombstones

**Found by** a model, as the tester "plumb".

**Symptom.** One query of 8,000 gets, or one scan of 25,000 rows at two levels, stopped its group for 5 to 16 s.

**Cause.** The pages of the row cache stay when deletions have emptied them. Each search for a tombstone visited all of those after its key, for a constant fuel. A scan
of rows that a service had deleted one by one did the same.

**Fix.** After eight consecutive empty pages a scan continues in the state tree, whose cache of empty ranges skips the deletions. No result changes. Merging the pages would
also keep the rows after them cached, but the eviction queue identifies a page by its start.

**Test.** `scan_visits_a_bounded_number_of_empty_pages` counts the visited pages.

**Cost.** Such a scan reads the rows after the empty pages from the state tree.
