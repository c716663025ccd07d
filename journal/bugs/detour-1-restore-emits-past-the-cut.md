# detour-1: events that a restore emits after the cut get no gap

**Found by** a model, as the tester "detour". It is the rest of [known-22](known-22-restore-reuses-event-indices.md).

**Symptom.** A service had queued calls at the cut. After the restore, a subscriber without a service ID got no gap for the next 14 to 21 indices, and missed events.

**Cause.** The restore runs some blocks to reach a checkpoint, and read the next indices only after them.

**Fix.** It reads them at the cut. For a service that those blocks create or install, all indices count as reused.

**Test.** `events_that_a_restore_emits_after_the_cut_need_the_service_id` failed before.

**Cost.** A restore lists the services twice. No attempt failed.
