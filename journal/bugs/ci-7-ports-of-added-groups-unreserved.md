# ci-7: another test takes the ports of an added group

**Found by** a model, in one run of the suite.

**Symptom.** `unfinished_work_of_the_old_binary_continues` failed with "replica 2.0 cannot listen".

**Cause,** by reading: `ssc cluster grow` reserves the new ports only while it runs, so a concurrent test could choose them while that group was down.

**Fix.** The tests that restart a grown cluster reserve those ports. Their workloads and assertions are unchanged.

**Test.** Those tests. The collision was not reproduced.

**Cost.** None. No attempt failed.
