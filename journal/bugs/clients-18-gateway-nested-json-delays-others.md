# clients-18: One anonymous address within all gateway limits delays other users' JSON queries by 9 s

**Found by** a model, as the tester "clients".

**Symptom.** 24 deeply nested JSON queries of one address delayed a query of 20 KB of another address by 9 s.

**Cause.** All large conversions shared one FIFO of 4 threads.

**Fix.** An address has at most two conversions in that FIFO. A deep value is still parsed once per level, which now delays its own address.

**Test.** `conversions_of_one_address_leave_threads_for_others` in `ssc-gateway`.

**Cost.** One address uses two of the four threads. No attempt failed.
