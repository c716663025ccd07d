# ci-13: a new test cluster finds its port in use

**Found by** a model, in a run of the suite beside nine scripts of other bugs.

**Symptom.** The replica of a new `ssc dev` exited with "Address already in use".

**Cause.** By reading: a reservation ends with its process, so the ports of a stopped or restored cluster are free until its next start. Whether the
other cluster belonged to a test or to one of those scripts is not known.

**Fix.** The harness takes the reservation over when `ssc dev` or another command has exited. A gap of a few milliseconds remains.

**Test.** None. The failure was not reproduced.

**Cost.** None.
