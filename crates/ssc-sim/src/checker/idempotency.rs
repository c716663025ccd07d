//! Checks that all updates with one idempotency key run at most once and get one outcome.

use std::collections::BTreeMap;

use ssc_types::RejectionReason;

use super::{History, Property, Violation, require};
use crate::client::Record;
use crate::guest::EntryKind;
use crate::workload::Operation;

/// Returns for each key the record that first learned its outcome, unless all of its updates were rejected as paused.
pub fn check_idempotency(History { records, journals, .. }: &History) -> Result<Vec<&Record>, Violation> {
    let mut first_records = BTreeMap::new();
    for record in records.iter().filter(|record| !record.is_rejected_for(RejectionReason::ServicePaused)) {
        let Operation::KeyedUpdate { invocation, .. } = &record.operation else { continue };
        let (id, journal) = (invocation.id, &journals[invocation.service]);
        let run_count = journal.iter().filter(|entry| (entry.id, entry.kind) == (id, EntryKind::Started)).count();
        require!(run_count <= 1, Property::Idempotency, "the keyed update {id} ran {run_count} times");
        let first_record = first_records.entry(id).or_insert(record);
        let outcomes = [first_record.get_outcome(), record.get_outcome()];
        require!(
            outcomes[0] == outcomes[1],
            Property::Idempotency,
            "the keyed update {id} has the outcomes {outcomes:?}"
        );
        *first_record = std::cmp::min_by_key(*first_record, record, |record| record.get_end_time());
    }
    Ok(first_records.into_values().collect())
}
