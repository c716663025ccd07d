# chronicle-2: log lines take the disk space of refunds

**Found by** a model, as the tester "chronicle".

**Symptom.** On full disks, ten refunds failed after refused updates had logged about 95 MiB.

**Cause.** Log lines passed the disk check as started work, so they took the reserve and the allowance. They also did not count against the writes of their block.

**Fix.** They are counted, and dropped unless they leave 1/16 of the files free before the reserve.

**Test.** `log_lines_leave_the_reserve_and_the_allowance` in `ssc-execution`.

**Cost.** A full group drops lines earlier.
