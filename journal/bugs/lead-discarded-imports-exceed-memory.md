# A handoff schedules all timers of the imports that it discards

**Found by** a model, by reading. Reproduced in `ssc-execution`, and not tried on real processes.

**Symptom.** A group had 32 staged imports with 65,536 timers each when their slots moved. The block of the handoff wrote 2.1 million records, and raised the peak memory of the test by 391 MiB. No limit bounds the number of staged imports.

**Cause.** `discard_imports` decoded all of them at once, and each discard scheduled its timers, only so that the removal of the staged state would find them counted.

**Fix.** A discard only counts its timers. The removal already handles timers without a record in `Table::Timer`, because queued ones have none. The handoff collects names, and decodes one import at a time. The same block then added 6 MiB.

**Test.** `handoff_writes_no_record_per_timer_of_the_imports_that_it_discards`.

**Cost.** The execution fingerprint changes.

**What remains.** The block still reads each of those imports, and keeps its name and a few small writes.
