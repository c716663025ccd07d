# outside-1: a file in a subdirectory of the store counts as stored

**Found by** a model, as the tester "outside".

**Symptom.** After `files/DIGEST` was moved to `files/damaged/DIGEST`, `backup create` reported a backup that lacked that file.

**Cause.** The listing is recursive, and only the last segment of each name was compared.

The fix, the test and the cost are those of [known-7](known-7-backup-reuses-a-damaged-file.md): a file is read by the name that a restore uses.
That left the listing itself wrong; see [faults-2](faults-2-prune-counts-index-copies.md).
