# Leads without a fix

A model found these by reading. The confirmed ones are `bug-lead-21` to `bug-lead-31`, and none was refuted.

| Lead | State |
|---|---|
| lead-23: `reopen_state` discards `open_error` | Not tested. By the code, the replica logs the error, continues with the empty state, and then retries its checkpoint or syncs. The start refuses that state if no certificate names the checkpoint. A reopening lacks that check, but reaches it only after a repair or a sync of a restored or migrated checkpoint, followed by a second read error |
| The rest of [lead-26](bug-lead-26-set-drops-duplicates.md) | Not tested. By the code, a set still drops duplicates in values beyond the decoding budget, in elements that also lose a field, and in the arguments of pending timers and calls. No format tells a set from a list |
| `DiskCase::FullSender` with a sender's disk of one or two times `DISK_BYTES` instead of three | In seed 0, an update of the sender fails with `StorageFull` and commits nothing. With two, the deferred calls stop at 0.76 of 4.9 MB, so their share holds. The required space grows further with the updates, probably by their queued arguments before a merge |
