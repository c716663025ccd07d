# ci-3: an invalid run hides its missed objective

**Found by** a model that ran the suite four times on a busy machine.

**Symptom.** `outage_without_reads_is_timed_and_fails_a_required_objective` expects "misses the latency", and got only "the run is invalid".

**Cause.** `Report::check_objective` returned its first cause. Whether the generator lags depends on the machine, and that cause came first.

**Fix.** The error names every cause. The test is unchanged.

**Test.** `invalid_run_also_names_its_missed_objective` in `ssc-bench` builds a history with both, and failed before.

**Cost.** None. No attempt failed.
