# lead-42: one transaction reads all replies that it drops

**Found by** a model, by reading. It is reproduced on an in-process group only.

**Symptom.** A transaction that dropped 100 stored replies of 100 kB took five times `max_transaction_fuel`. With the default limits, one could
read about 1 GiB while its group waited.

**Cause.** `report_unread_responses` read each reply to see whether it is an `Err`, and charged the block only afterwards.

**Fix.** It reads at most `max_transaction_fuel` bytes, and beyond that only responses up to 2 KiB, which covers the message of a panic. Each other
reply counts as a discarded error whose log line says that it was not read, so no error is silent.

**Test.** `transaction_that_drops_large_replies_reads_only_as_many_as_its_fuel_covers` in `ssc-execution` fails without the bound.

**Cost.** `discarded_error_count` can include successes once a transaction drops more than 50 MB of replies. A mark in the slot would avoid that, but
would bound neither large `Err` replies nor those that version 2 has stored.
