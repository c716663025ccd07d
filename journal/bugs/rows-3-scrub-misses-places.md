# A scrub missed five places, and a service could block it

This covers rows-3, rows-5, rows-6, access-3, the scrub of suspects-15, the lead about `trial/` and `abandoned-N/` (warden-11), and warden-15.

**Found by** the model testers "rows", "access", "suspects", "releases" and "warden", who searched the files of real replicas for markers.

| ID | Symptom |
|---|---|
| rows-3 | After a finished export, a successful scrub left up to 1.5 million copies of removed rows: the erasure had saved them as preimages |
| rows-5 | A move that started during a scrub copied dead rows to a group that had already merged |
| rows-6 | The source of a cancelled move kept pages in its stream |
| access-3 | One service that kept removing rows kept its group in the phase `Erasing` |
| suspects-15 | `ssc cluster scrub --group` never ended while the source of a move to that group was down |
| warden-15 | A move copied the rows of a deleted service, and failed for their size |
| lead | The files in `trial/` and `abandoned-N/` were ignored |

**Cause.** The merge started in a block in which the group had no dead entry, deleted service or move. That condition missed places, said nothing about other
groups, and depended on work that began after the scrub.

**Fix.** [One rule](../scrub-places.md) for all places, in `crates/ssc-execution/src/block/scrub.rs`.

**Tests.** `scrub_random::no_file_has_a_marker_that_was_deleted_before_a_scrub` mixes removals, deletions, exports, moves, cancellations, stalled streams and growth, starts the groups'
scrubs at different times, and searches all files. `scrub.rs` has a test for each row. With the earlier condition and copy, seven of these tests fail. Each single step, the rule of the copy
and the larger budget were also disabled in turn, and each made a test fail. The simulator scrubs beside faults, moves, exports, growth and upgrades (`run_scrub_seed`), and searches logs too.
Seeds 0 to 59 passed; without the full merge and the retirement of the log, 2 of the first 24 failed.
`scrub_neither_deletes_nor_ignores_copies_of_the_files_of_a_replica` covers the directories.

**Cost.** A move first erases the dead rows of a service instead of copying them. The state has two new records, and requests the action `HostedScrub`.
