# ledger-4: one anonymous query whose scans return nothing delays its whole group for 3 s

**Found by** a model, as the tester "ledger".

**Symptom.** A service had 300 rows of 1 MB. One query ran 5,000 prefix scans for absent keys between them, and an update of another service took 3 s.

**Cause.** Each seek read the block of the next entry, which was outside the range.

**Fix.** That of leads-4 covers it: a cursor takes the key of a large entry from the index, and reads its value only on demand. The tester's script now measures 0.01 s, and 4.2 s on version 2.

**Test.** `block_reads_are_bounded_by_the_returned_entries_whatever_those_shadow` in `ssc-store`.

**Cost.** None beyond that fix.
