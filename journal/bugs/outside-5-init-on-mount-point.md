# outside-5: `lost+found` made `ssc node init` skip the safety record

**Found by** a model, as the tester "outside".

**Symptom.** Each data directory held only `lost+found`. `ssc node init` exited with 0, and all replicas stayed `recovering`.

**Cause.** That of [operations-2](operations-2-interrupted-node-init.md), which has the fix, the test and the cost.
