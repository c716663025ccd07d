# clients-13: a service imported into another cluster gets its old service ID

**Found by** a model, as the tester "clients".

**Symptom.** A subscriber resumed with its stored ID and index, and missed three events without a gap.

**Cause.** IDs are a counter of each group, so the import could get the ID of its source.

**Fix.** An import gets a public ID of 51 bits from a hash of the cluster, the group, the counter and the time.

**Test.** `lifecycle::continuation::import_into_another_cluster_does_not_reuse_the_service_id`.

**Cost.** Such IDs have 16 digits, and their service records 7 more bytes.
