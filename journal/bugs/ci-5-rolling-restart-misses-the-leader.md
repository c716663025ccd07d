# ci-5: the test of a rolling restart can miss every leader

**Found by** a model, in one run of the suite at a load average of 100 on 32 cores.

**Symptom.** `a_rolling_restart_of_all_replicas_under_load_fails_no_request` saw no view change during its 6 s of load. No request had failed.

**Cause,** by reading: the restarts began at host 0, which leads only in view 0. On a slow machine, the load can end before they reach a leader.

**Fix.** The restarts begin at the current leader. The workload and the assertions are unchanged.

**Test.** That test. The failure was not reproduced.

**Cost.** None. No attempt failed.
