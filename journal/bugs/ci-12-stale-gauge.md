# ci-12: a test reads a gauge while a block executes

**Found by** a model, in a run of the suite at a load average of 150.

**Symptom.** `lost_quorum_shows_in_metrics_status_and_streams` found 0 timers instead of 2.

**Cause.** By reading: while the executor runs a job, the metrics have its previous report.

**Fix.** The test waits for the same values.

**Test.** That test. The failure was not reproduced.

**Cost.** None.
