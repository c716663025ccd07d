# ci-13: a new test cluster finds its port in use

**Found by** a model, in two runs of the suite.

**Symptom.** The replica of a new `ssc dev` exited with "Address already in use". In the second run, its peers logged that another test's cluster answered there.

**Cause.** A reservation ends with its process, so the ports of a created, stopped or restored cluster are free until its next start.

**Failed attempt.** The harness took the reservation over after a process had exited. That left a gap after each exit, a longer one after each creation, and up to a
second in the test that kills restores.

**Fix.** The harness listens on the last port of each block for as long as the test lasts. It can begin while the process still has its reservation. Only
`backup restore --local` leaves a gap, of a few milliseconds.

**Test.** None, because the collision depends on a random choice of another process.

**Cost.** None.
