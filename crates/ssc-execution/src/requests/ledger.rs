//! What a group remembers about requests: their outcomes, and which signed reads it has answered.
//!
//! A request that changes state has a record from the block that accepts it until the retention period has passed
//! after both its expiry and its completion. A request is accepted only up to its expiry and only without a record,
//! so it runs at most once, and the absence of a record within the retention period proves that it never ran.
//!
//! Block time can return to the confirmed time. So retention counts from the confirmation of the expiry, and a request
//! that is answered as expired before then gets a record too.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{
    CallOutcome, Direction, Limits, RequestId, RequestOutcome, Route, StateError, StateRead, StateWrite, Timestamp,
    UnknownReason, codec,
};

use super::MAX_INLINE_OUTCOME_BYTES;
use super::delegated_updates::DelegatedUpdates;
use super::record_table::{RecordTable, round_expiry};
use super::usage::OutcomeUsage;
use crate::requests::authorization::build_request_outcome;
use crate::scheduler::task::RequestOrigin;
use crate::state::clock::GroupClock;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Table, decode_record, read_key_number, read_required};
use crate::state::outcomes::measure_outcome;

#[derive(Debug, Serialize, Deserialize)]
pub enum RequestRecord<Outcome = CallOutcome> {
    Pending,
    Completed(Outcome),
    /// The outcome is in [`Table::LargeOutcome`].
    CompletedLarge,
    /// It was answered as expired while its expiry was not confirmed.
    Expired,
    /// It arrived while another group hosted its service, which may return before the expiry.
    Moved(Route),
}

/// Lookups see a change only after [`Self::write_changes`].
pub struct RequestLedger {
    records: RecordTable,
    answered_reads: RecordTable,
    pub usage: OutcomeUsage,
    pub delegated_updates: DelegatedUpdates,
    /// That of the current block.
    clock: GroupClock,
    retention_ms: u64,
}

impl RequestLedger {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        Ok(Self {
            records: RecordTable::load(tree, Table::Request, Table::RequestChunk)?,
            answered_reads: RecordTable::load(tree, Table::AnsweredRead, Table::AnsweredReadChunk)?,
            usage: OutcomeUsage::load(tree)?,
            delegated_updates: DelegatedUpdates::load(tree)?,
            clock: GroupClock::default(),
            retention_ms: 0,
        })
    }

    pub fn begin_block(&mut self, limits: &Limits, clock: GroupClock) {
        (self.clock, self.retention_ms) = (clock, limits.outcome_retention_ms);
        self.records.begin_block(clock.confirmed_time);
        self.answered_reads.begin_block(clock.confirmed_time);
        self.usage.remove_expired(clock.served_time);
    }

    pub fn write_changes(&mut self, tree: &mut StateTree) -> Result<(), StateError> {
        self.delegated_updates.write_changes(tree);
        self.records
            .write_changes(tree, |bucket| self.clock.compute_served_expiry(bucket).add_ms(self.retention_ms))?;
        self.answered_reads.write_changes(tree, |bucket| self.clock.compute_served_expiry(bucket))
    }

    /// Returns whether the request `origin` has its final outcome, or `None` if it has no record.
    pub fn find_completion(&mut self, tree: &StateTree, origin: &RequestOrigin) -> Result<Option<bool>, StateError> {
        Ok(self.read_record(tree, origin.expiry, &origin.id)?.map(|record| !matches!(record, RequestRecord::Pending)))
    }

    /// Records a request that has no record as pending.
    pub fn insert_request(&mut self, origin: &RequestOrigin) {
        self.records.insert_record(origin.expiry, &origin.id, &<RequestRecord>::Pending);
        self.delegated_updates.observe_request(origin);
    }

    /// Forgets a pending request that has not run.
    pub fn remove_request(&mut self, origin: &RequestOrigin) {
        self.records.remove_record(origin.expiry, &origin.id);
        self.delegated_updates.remove_request(origin);
    }

    /// Records the outcome of a pending request.
    pub fn record_outcome(&mut self, tree: &mut StateTree, origin: &RequestOrigin, outcome: &CallOutcome) {
        let retention_end = self.compute_retention_end(origin.expiry);
        self.usage.count_outcome(measure_outcome(outcome), retention_end);
        if let Some(bytes) = self.delegated_updates.complete_request(tree, origin, retention_end) {
            self.usage.count_outcome(bytes, retention_end);
        }
        let record = if measure_outcome(outcome) > MAX_INLINE_OUTCOME_BYTES {
            let key = Table::LargeOutcome.build_request_key(origin.expiry, &origin.id);
            tree.put_expiring(&key, codec::encode(outcome), retention_end);
            RequestRecord::CompletedLarge
        } else {
            RequestRecord::Completed(outcome)
        };
        self.records.finish_record(origin.expiry, &origin.id, &record);
    }

    /// Records that a pending request was answered with `route`.
    pub fn record_route(&mut self, origin: &RequestOrigin, route: Route) {
        self.usage.count_outcome(0, self.compute_retention_end(origin.expiry));
        self.records.finish_record(origin.expiry, &origin.id, &<RequestRecord>::Moved(route));
        self.delegated_updates.remove_request(origin);
    }

    pub fn has_answered_read(&mut self, tree: &StateTree, origin: &RequestOrigin) -> Result<bool, StateError> {
        Ok(self.answered_reads.find_record(tree, origin.expiry, &origin.id)?.is_some())
    }

    pub fn record_answered_read(&mut self, origin: &RequestOrigin) {
        self.answered_reads.insert_record(origin.expiry, &origin.id, &());
        self.answered_reads.finish_record(origin.expiry, &origin.id, &());
        self.usage.count_outcome(0, self.clock.compute_served_expiry(origin.expiry));
    }

    /// Returns what the state proves about the request `id` that expires at `expiry`.
    pub fn look_up_request(
        &mut self,
        tree: &StateTree,
        expiry: Timestamp,
        id: &RequestId,
    ) -> Result<RequestOutcome, StateError> {
        Ok(match self.read_record(tree, expiry, id)? {
            None => self.record_absence(expiry, id),
            Some(RequestRecord::Expired) => RequestOutcome::Expired,
            Some(RequestRecord::Pending) => RequestOutcome::Pending,
            Some(RequestRecord::Moved(route)) => RequestOutcome::Moved(route),
            Some(RequestRecord::Completed(outcome)) => build_request_outcome(outcome),
            Some(RequestRecord::CompletedLarge) => {
                let key = Table::LargeOutcome.build_request_key(expiry, id);
                RequestOutcome::Completed(decode_record(&key, &read_required(tree, &key)?)?)
            }
        })
    }

    fn read_record(
        &mut self,
        tree: &StateTree,
        expiry: Timestamp,
        id: &RequestId,
    ) -> Result<Option<RequestRecord>, StateError> {
        self.records.find_record(tree, expiry, id)?.map(|record| decode_record(&id.0, &record)).transpose()
    }

    pub fn compute_retention_end(&self, expiry: Timestamp) -> Timestamp {
        self.clock.compute_served_expiry(round_expiry(expiry)).add_ms(self.retention_ms)
    }

    /// Returns the outcome of a request without a record, and makes `Expired` final.
    pub fn record_absence(&mut self, expiry: Timestamp, id: &RequestId) -> RequestOutcome {
        if (self.clock.confirmed_time..self.clock.block_time).contains(&expiry) {
            if !self.usage.has_capacity(false) {
                return RequestOutcome::Unknown(UnknownReason::Overloaded);
            }
            self.records.finish_record(expiry, id, &<RequestRecord>::Expired);
            self.usage.count_outcome(0, self.compute_retention_end(expiry));
        }
        self.explain_absence(expiry)
    }

    pub fn explain_absence(&self, expiry: Timestamp) -> RequestOutcome {
        match self.clock.confirmed_time.get_ms_since(expiry) {
            _ if self.clock.block_time <= expiry => RequestOutcome::Unknown(UnknownReason::NotReceived),
            age_ms if age_ms <= self.retention_ms => RequestOutcome::Expired,
            _ => RequestOutcome::Unknown(UnknownReason::RetentionPassed),
        }
    }
}

/// Returns a time that no expiry of a recorded request exceeds.
pub fn find_last_expiry(tree: &StateTree) -> Result<Timestamp, StateError> {
    let mut last_expiry = Timestamp(0);
    for table in [Table::Request, Table::RequestChunk] {
        tree.scan(&table.build_key(&[0]), &table.get_end_key(), Direction::Reverse, &mut |key, _| {
            last_expiry = last_expiry.max(Timestamp(read_key_number(key, 0)));
            ControlFlow::Break(())
        })?;
    }
    Ok(last_expiry)
}

impl DescribeState for RequestLedger {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            RequestLedger = self,
            loaded: [delegated_updates],
            nested: [records, answered_reads, usage],
            local: [clock, retention_ms],
        );
        Ok(())
    }
}
