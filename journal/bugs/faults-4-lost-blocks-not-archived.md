# faults-4: a member whose lost blocks were below the trimmed log got no archive

**Found by** a model, as the tester "faults".

**Symptom.** A member returned with 20 lost updates after the others had trimmed their logs. It synced the state without an archive.

**Cause.** Nobody could compare a block below the trimmed log.

**Fix.** A leader resigns after a restart, so a history from old copies begins with a new view. The log now keeps the ID of the first block
of each of the last 256 views, and each connection starts with the newest one. A block of an earlier view at a greater height, or another first block of the
same view, shows the fork.

**Test.** `lost_blocks_below_the_trimmed_log_are_abandoned` in `ssc-replica` failed before.
`only_the_digest_or_the_view_of_a_certified_block_shows_a_fork` now uses block 2, because the ID of block 1 outlasts a trim.

**Cost.** A new kind of log record, of at most 12 KB per trim. A member that returns after more than 256 views, or after its peers have
fetched the state, can still go unnoticed.
