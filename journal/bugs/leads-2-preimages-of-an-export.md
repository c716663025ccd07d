# leads-2: deletions during an export fill the disks

**Found by** a model, as the tester "leads".

**Symptom.** After an interrupted export, deleting the data of a full group halted it.

**Cause.** Each deletion saved its old value for the snapshot, after the disk check.

**Fix.** A snapshot is dropped when its preimages exceed their share. See [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check).

**Test.** `deletions_on_full_disks_drop_a_snapshot_and_free_their_space` in `ssc-execution`.

**Cost.** The export of a busy service on full disks can fail. The saved preimages stay until the snapshot would have expired.
