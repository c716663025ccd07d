# ci-20: a test sent its call before the survivors had noticed their lost quorum

**Found by** a run of `.ci/run`, in which `lost_quorum_shows_in_metrics_status_and_streams` failed. Its message was not kept. A model then saw
5 of 256 runs fail, 32 at a time, each with `inducted_count` 2 instead of 1.

**Cause.** The connections of a killed replica close up to 40 ms after the signal. Until then the leader serves, and takes the call into a block
that is never certified. `INDUCTED` counts that, as documented. In one run with delayed kills, the wait for "new calls refused" also ended
before the stream from group 0 was stalled, probably because the text matched the row of the reverse stream.

**Fix.** The test waits until both survivors have the phase `no_quorum`, and then for the row of group 0. No assertion or limit has changed.
All of 256 runs then passed, 12 at a time on a busy machine.

**Review.** Model-reviewed by the tester "sequel", by reading: it is as strict.
