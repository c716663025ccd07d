# clients-13: A service imported into another cluster can get its old service ID, so subscribers miss events without a gap

**Status.** Open. No fix has been tried. [import_reuses_service_id.mjs](../known-bugs/clients/import_reuses_service_id.mjs) is expected to fail.

**Found by** a model, as the tester "clients". This is its report; the cause comes from reading the code of that time.

- Kind: wrong answer (events lost silently). Promises: G26, G29 (docs/events.md: "An imported service ... has a new ID"). Unlike the known item 23, the subscriber stores the service ID.
- Steps: export after 2 events; 3 more are emitted and received (service ID 1); import into a new cluster; emit 4; `ssc subscribe --from 5 --service-id 1`.
- Expected: a gap, exit 1. Got: event 5, exit 0; the new events 2 to 4 are never delivered.
- Runs: 3 of 3. Control (`import --replace` in the same cluster): reports the gap.
- Cause: IDs are a counter per group (crates/ssc-execution/src/management.rs:334), and only a restored cluster adds an offset (restoration.rs:20). It needs the same position in the order of creation in both groups.
