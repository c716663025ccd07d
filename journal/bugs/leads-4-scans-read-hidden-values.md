# leads-4: one query across removed values stops its group

**Found by** a model, as the tester "leads".

**Symptom.** 4,000 scans across 60 removed values of 1 MB took 64 to 99 s.

**Cause.** Fuel covers the entries that a scan returns, but a cursor read the block of every entry that it passed or stopped at:
below a tombstone, below a newer value, behind the write log, or beyond the end of the range. A get read a large neighbour after a
false positive of the filter. Fuel cannot charge for these, because they depend on the timing of merges.

**Fix.** A data block above 20 KiB has one entry, whose key is in the index. Cursors and gets take the key from there, and read
the block only to return its value. `StateRead::scan_selected` lets the write log decline a key first. Smaller shadowed values
count towards the length of a gap, so the cache of empty ranges takes a gap of 16 KiB.

**Tests.** `block_reads_are_bounded_by_the_returned_entries_whatever_those_shadow`,
`scans_read_no_large_value_that_they_do_not_return` and `reads_of_large_and_tiny_entries_match_the_oracle`.

**Cost.** One indirect call per scanned entry. No fuel and no file changes. A scan can still read up to 20 KiB per run for each
entry that it returns, and for each of the 524,288 own deletions that a transaction may skip.
