# janitor-1: a kill during its first sync made a restored member discard its safety record

**Found by** a model, as the tester "janitor". The fix of [custodian-2](custodian-2-missing-pointer-empties-group.md) introduced it.

**Symptom.** A restored member started late, and was killed in its sync. It then stayed `recovering`, and with one other member down the group committed nothing.

**Cause.** A large sync removes the pointer, and a syncing member logs no certificate. That looked like a lost pointer.

**Fix.** A replica with the marker of a sync keeps its safety record, and resumes the sync. The marker is durable before the pointer is removed.
No attempt failed, and the fix has no cost.

**Test.** `a_restored_member_whose_sync_has_removed_its_pointer_keeps_its_vote` fails without the fix.
