# flow-2: a deferral never ends while its callee gets steady calls

**Found by** a model, as the tester "flow".

**Symptom.** 21 s after a resume, on empty disks, every call to the service still took 44 ms instead of 17 ms, and 50 MB/s of calls were partly refused.

**Cause.** A request covered only the calls of the last status, so those of its round trip remained in the FIFO.

**Fix.** Each request also covers twice the previous one, up to 1 MiB, or 4 MiB if the disks have space for all calls. One of them empties the FIFO, unless the callee gets more than that in every round trip.

**Test.** `deferral_ends_while_its_callee_gets_a_call_in_each_block` in `ssc-execution`.

**Cost.** A request may reserve space that its answer does not use, for one round trip.
