# links-2: The gateway of a restored cluster answers new invalid updates with 504

**Found by** a model, as the tester "links". The fix of [wires-6](wires-6-invalid-after-restore.md) caused it.

**Symptom.** An update with a delegation of 365 days got 504 without the cause, and clients retried it until their timeout.

**Cause.** The client took every update that it had not signed itself for one that may have run before the restore.

**Fix.** The signature decides: an update that is signed for the new cluster ID cannot have run in the old cluster, so it is `Invalid`.

**Test.** `stored_update_is_invalid_in_a_restored_cluster_only_if_it_is_signed_for_it` in `ssc-client/tests/recovery.rs`.

**Cost.** One signature check per invalid update in a restored cluster. No attempt failed.
