# known-22: a subscriber that resumes by index after a restore misses events without a gap

**Found by** a model, as the tester "known".

**Symptom.** Back up, emit and read event 0, restore, and emit two events. `ssc subscribe --from 1` printed only the second. With `--service-id`, it reported the gap.
A replacing import and a new service of the same name had the same effect.

**Cause.** Only the service ID changed, which a subscription may omit. A subscriber of the old events then sends the same request as one of the new events.

**Fix.** Each name records the start indices that can refer to an earlier service (`reused_indices.rs`). Deletions, imports and the first restore write that record, and it
moves with the name. A client with an index above 0 and no ID sends `SubscribeWithoutServiceId`, and reports a gap for such an index. Renewals have the ID, and are unchanged.

**Tests.** `index_of_an_earlier_service_is_ambiguous_across_deletions_imports_and_moves` (seeded), `index_without_a_service_id_is_ambiguous_only_where_indices_were_reused`,
`subscriber_whose_index_is_after_the_cut_gets_a_gap_and_all_events`, and its counterpart in `events.test.ts`.

**Cost.** Such an index needs the ID for ever, also from a subscriber of the current service; the error says so. A deleted name that had a subscriber keeps a record of
about 20 bytes, which no quota counts. With an expiry, a subscriber that returns later would miss events again.

**Limits.** A TypeScript client of version 2 sends the old action, which cannot be told from its renewals.

**Older clusters.** Versions 1 and 2 left no record, so a current client could still miss events there. If the registry has such a `protocol_version`, every index above 0 now
needs the ID (`every_index_needs_a_service_id_in_a_cluster_with_unrecorded_deletions`). Marking only the services that exist at the migration would miss a name that is created again later.

**Rejected.** Indices could continue after the old end, but only a deletion knows that end: the original of a backup or an export may still emit. It would also break the
promise that indices are consecutive from 0, on which deployed services may rely.
