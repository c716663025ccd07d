//! Checks events against the journals. The guest emits each entry, so an event has the index of its entry.

use std::ops::RangeInclusive;

use ssc_types::{EventBatch, EventIndex, Grant, codec};

use super::local_steps::compute_purge_bounds;
use super::{History, Property, Violation, require};
use crate::client::Record;
use crate::guest::{Entry, decode_entries};
use crate::workload::Operation;

pub fn check_events(history: &History) -> Result<(), Violation> {
    for record in &history.records {
        if let Operation::Subscribe { service, start_index } = record.operation {
            let purge_bounds = compute_purge_bounds(&history.records, service, record);
            check_grant(history, record, start_index, &history.journals[service], purge_bounds)?;
        }
    }
    history.live_batches.iter().try_for_each(|(service, batch)| check_batch(batch, &history.journals[*service]))
}

/// Returns the grant that answered the subscription of `record`.
pub fn decode_grant(record: &Record) -> Result<Grant, Violation> {
    record.get_reply().and_then(|value| codec::decode(value).ok()).ok_or_else(|| Violation {
        property: Property::Events,
        message: format!("a subscription has the outcome {:?}", record.completion),
    })
}

/// Checks that a grant has all retained events from `start_index` on and no purged one, and returns it.
pub fn check_grant(
    history: &History,
    record: &Record,
    start_index: Option<EventIndex>,
    journal: &[Entry],
    purge_bounds: RangeInclusive<EventIndex>,
) -> Result<Grant, Violation> {
    let grant = decode_grant(record)?;
    check_batch(&grant.backlog, journal)?;
    // Only a backlog with a lease ends at the newest event.
    let (first_index, end_index) = (grant.backlog.first_index, grant.backlog.get_end_index());
    let retained_index = end_index.saturating_sub(history.max_retained_event_count);
    let expected = start_index.unwrap_or(end_index).clamp(retained_index, end_index);
    let expected = expected.max(*purge_bounds.start())..=expected.max(*purge_bounds.end());
    require!(
        grant.lease_end.is_none() || expected.contains(&first_index),
        Property::Events,
        "the backlog from {start_index:?} to {end_index} starts at {first_index}; expected {expected:?}"
    );
    Ok(grant)
}

fn check_batch(batch: &EventBatch, journal: &[Entry]) -> Result<(), Violation> {
    for (index, event) in (batch.first_index as usize..).zip(&batch.events) {
        let (entries, expected) = (decode_entries(&event.value), journal.get(index..=index));
        require!(
            Some(&entries[..]) == expected,
            Property::Events,
            "event {index} is {entries:?}; expected {expected:?}"
        );
    }
    Ok(())
}
