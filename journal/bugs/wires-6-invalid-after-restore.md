# wires-6: the Rust client returns `Invalid` for a stored update that ran before a restore

**Found by** a model, as the tester "wires".

**Symptom.** After a restore, `submit` of a stored payment that the restored cluster holds returned `Invalid`, which says that it never ran.

**Cause.** A restore changes the cluster ID, so the old signature is invalid. That proves nothing about the time before.

**Fix.** `PreparedRequest::build_invalid_error` returns `Unknown` for an update that is not signed for the restored cluster, also if its group is
missing. The gateway and TypeScript claim nothing for a status 400.

**Test.** `stored_update_is_invalid_in_a_restored_cluster_only_if_it_is_signed_for_it` in `ssc-client/tests/recovery.rs`.

**Cost.** In a restored cluster, an update with a wrong signature is `Unknown` too, with its cause in the message. No attempt failed.
