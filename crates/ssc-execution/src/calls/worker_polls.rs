//! The pending requests with which idle workers wait for external calls.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{EndpointName, ServiceName, StateError, StateWrite, Timestamp};

use crate::calls::timed_waits::TimedWaits;
use crate::scheduler::task::RequestOrigin;
use crate::state::keys::{Table, decode_record, read_key_number, scan_records};

/// Each block examines all polls of its group. One namespace gets half.
const MAX_POLL_COUNT: usize = 8192;

/// An accepted [`ssc_types::WorkerCommand::WaitForCalls`].
#[derive(Debug, Serialize, Deserialize)]
pub struct WorkerPoll {
    pub origin: RequestOrigin,
    pub service: ServiceName,
    pub service_id: u64,
    pub endpoint: EndpointName,
    /// In timer time.
    pub deadline: Timestamp,
}

impl WorkerPoll {
    /// Returns the timer time from which a call can be leased.
    pub fn find_available_time(&self, waits: &TimedWaits) -> Option<Timestamp> {
        Some(waits.iter_calls(self.service_id, &self.endpoint).next()?.0)
    }
}

/// The polls of a group, by their sequence numbers.
#[derive(Debug, Default)]
pub struct WorkerPolls(BTreeMap<u64, WorkerPoll>);

impl WorkerPolls {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let mut polls = BTreeMap::new();
        scan_records(tree, &Table::WorkerPoll.build_key(&[]), &Table::WorkerPoll.get_end_key(), |key, value| {
            polls.insert(read_key_number(key, 0), decode_record(key, value)?);
            Ok(true)
        })?;
        Ok(Self(polls))
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Adds `poll` if its namespace has fewer polls than remain unused, and otherwise returns the cause.
    pub fn insert_poll(&mut self, tree: &mut StateTree, sequence: u64, poll: WorkerPoll) -> Result<(), String> {
        let namespace = poll.service.get_namespace();
        let namespace_count = self.0.values().filter(|other| other.service.get_namespace() == namespace).count();
        if namespace_count + self.0.len() >= MAX_POLL_COUNT {
            let total_count = self.0.len();
            return Err(format!(
                "{total_count} workers wait in this group, {namespace_count} of them for the namespace {namespace}; the sum \
                 of both is limited to {MAX_POLL_COUNT}"
            ));
        }
        tree.put_record(&Table::WorkerPoll.build_key(&[sequence]), &poll, true);
        self.0.insert(sequence, poll);
        Ok(())
    }

    /// Removes the polls for which `decide_reply` has a reply, and returns their origins with it.
    pub fn take_answered(
        &mut self,
        tree: &mut StateTree,
        mut decide_reply: impl FnMut(&StateTree, &WorkerPoll) -> Result<Option<bool>, StateError>,
    ) -> Result<Vec<(RequestOrigin, bool)>, StateError> {
        let mut replies = Vec::new();
        for (sequence, poll) in &self.0 {
            replies.extend(decide_reply(tree, poll)?.map(|reply| (*sequence, reply)));
        }
        let remove_poll = |(sequence, reply)| {
            tree.delete(&Table::WorkerPoll.build_key(&[sequence]));
            (self.0.remove(&sequence).expect("the poll is pending").origin, reply)
        };
        Ok(replies.into_iter().map(remove_poll).collect())
    }

    /// Returns the timer time at which a poll has a reply without further requests.
    pub fn compute_next_work_time(&self, waits: &TimedWaits) -> Option<Timestamp> {
        self.0.values().flat_map(|poll| [Some(poll.deadline), poll.find_available_time(waits)]).flatten().min()
    }
}
