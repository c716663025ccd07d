# An erasure dropped an export, and a partial purge freed no quota

This covers warden-5 and warden-13.

**Found by** the model tester "warden", after leads of "rows".

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| warden-5 | On a full group, an export that followed a large removal failed without any write | The erasure saved preimages of rows that were dead at the snapshot, and used up its budget | It saves none for them |
| warden-13 | After 489 of 490 events were purged, all still counted against the quota | The usage was reset only if no event remained | Each erased event is subtracted from its pass of the ring |

**Tests.** `scrub_removes_dead_entries_from_ended_and_open_snapshots` counts the preimages, and `purged_events_stop_counting_and_the_others_keep_counting` compares the usage with a model. Both fail without the fixes.

**Cost.** The erasure reads each purged event, and during an export the tombstones of each page.

**Not fixed:** warden-12. A removal rewrites each tombstone in its range, so it fails beyond 16,384 of them. A higher limit would only move that, at 600 bytes of writes each. Deleting them instead
[was tried](../erasure.md#ranges), and made later reads slow.
