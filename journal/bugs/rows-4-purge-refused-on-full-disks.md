# rows-4: full disks refuse the purge of events

**Found by** a model tester, on real processes of version 4.

**Symptom.** In a group that events have filled, `purge_events_before` fails with `StorageFull`.

**Cause.** A purge stores a record of about 540 bytes. The check of the quotas exempted it, and that of the disks computed the growth again without the exemption.

**Fix.** Both take the growth from `Effects::get_limited_growth_bytes`.

**Test.** `events_can_be_purged_on_full_disks` fails "with 534 more bytes" without it.

**Cost.** None. A service has at most one such record.
