# operations-2: an interrupted and repeated `ssc node init` created no safety record

**Found by** a model, as the tester "operations".

**Symptom.** A repeated `ssc node init` printed "kept the content", exited with 0 and deleted its permit. The replicas had no safety record,
so the new group never served.

**Cause.** Any entry of the data directory counted as a finished initialization, also the version marker and the empty log that precede the
record.

**Fix.** Only a log record, a state or an archive counts. `ssc node init` and `ssc node grow` share that rule, so the latter no longer
creates a record beside a state without a log.

**Test.** `only_a_log_record_or_a_state_prevents_the_initialization` in `ssc-cli` failed before.

**Cost.** None.
