# lintel-2: an erasing service refuses small overwrites on small disks (open)

**Found by** a model, as the tester "lintel", in the fix of [quill-4](quill-4-erasure-lags-small-writers.md).

**Symptom.** On disks of 512 MiB beside a large writer, a service removed 100,000 rows. Its 150 clients got 624 to 3,310 refusals in 15 s, and 0 to 10 before that fix.

**Cause.** `is_waiting_for_repayment` holds every task of an erasing service, also if it adds no dead entry.

**Why it stays.** No fix was tried. One could hold the service only after it has added dead entries. The fix of quill-4 stays, because dead rows that grow without bound are worse than refusals that end with the erasure.

**Test.** `small_overwrites_keep_their_rate_during_an_erasure_beside_a_large_writer` is the expected failure.
