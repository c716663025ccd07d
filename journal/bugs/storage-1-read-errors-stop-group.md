# storage-1: one second of read errors stopped a group for good

**Found by** a model, as the tester "storage".

**Symptom.** Reads of state files failed with `EIO` for 1 s on all members. All stayed `syncing`, and after a restart `catching_up`,
although every byte was intact.

**Cause.** A repair renamed the file to `partial-DIGEST` before it had a replacement. No peer served that name, nothing read it again,
and a restart found a table missing.

**Fix.** A failed read never makes a replica give up a copy. A repair writes only verified parts, into the file under its final name, and
reads it again while no peer helps. Four other places took a read error for a loss:

| Place | Now |
|---|---|
| A sync deleted the tables of a local checkpoint whose manifest it could not read | It deletes none until it has fetched `max_duplicate_bytes` |
| A replica that could not read its pointer or manifest stayed at the empty state | It reads them again each second, and then replays its log |
| A repair that became a sync waited for a checkpoint that only a replay could write | After 8 s without a manifest, it opens the local checkpoint |
| A restored or migrated replica with such an error started from the genesis | It refuses to start |

Repairing a copy was rejected: it needs space for a second file, and peers could not use the chunks that are already repaired.

**Tests.** `repair_under_read_errors_and_power_losses_never_loses_an_intact_byte`, `sync_keeps_a_local_checkpoint_that_it_cannot_read`,
`an_unreadable_checkpoint_without_a_certificate_refuses_the_start`, and the simulator's recovery seeds.

**Cost.** A stalled repair reads its file twice per second. Permanent damage to a manifest before the first certificate after a restore
needs an operator to empty that directory. No attempt failed.
