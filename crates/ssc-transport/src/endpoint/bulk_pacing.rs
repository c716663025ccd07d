//! Spends the [budgets](crate::bulk_budget) of a replica on its connections, and runs their rounds.
//!
//! | Bytes | Wait for |
//! |---|---|
//! | To a client or to another group, beyond the first [`UNPACED_BYTES`](crate::frame::UNPACED_BYTES) of a message | The outbound budget |
//! | A larger [`Priority::Bulk`] message to a member. It is never interrupted, because votes wait for its end | The outbound budget |
//! | From a client or another group, beyond the first bytes of a message | Credit, which the replica grants out of the inbound budget |

use std::collections::VecDeque;
use std::time::Instant;

use ssc_types::JOINING_MEMBER_OFFSET;

use super::Endpoint;
use crate::bulk_budget::{BulkBudgets, RoundTripTimes};
use crate::frame::{CREDIT_UNIT_BYTES, Frame, PROBE_CODE};
use crate::loss_meter::read_round_trip_times;
use crate::{ConnectionId, Priority, Remote};

/// The least share of a waiting connection.
const MIN_SHARE_BYTES: usize = 4 << 10;
/// The budget of one pass over the waiting connections while no peer is connected.
const UNLIMITED_BYTES: usize = 1 << 30;

pub(super) struct BulkPacing {
    pub(super) budgets: BulkBudgets,
    /// The connections to the other members of the own group.
    pub(super) peers: Vec<ConnectionId>,
    /// The connections that wait for the outbound budget.
    pub(super) waiting_writers: VecDeque<ConnectionId>,
    /// The connections whose remote sides wait for credit.
    pub(super) waiting_uploaders: VecDeque<ConnectionId>,
    /// Whether a round has met a queue since the last round without one.
    has_queue: bool,
}

impl BulkPacing {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            budgets: BulkBudgets::new(now),
            peers: Vec::new(),
            waiting_writers: VecDeque::new(),
            waiting_uploaders: VecDeque::new(),
            has_queue: false,
        }
    }

    /// Returns the number of answers that end a round.
    fn get_quorum_size(&self) -> usize {
        (2 * self.peers.len()).div_ceil(3)
    }
}

impl Endpoint {
    /// Records what the last read of connection `id` means for the rounds and the credit.
    pub(super) fn observe_bulk_input(&mut self, id: ConnectionId, is_established: bool) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        match connection.remote {
            Some(Remote::Replica(remote)) if self.local_replica.is_some_and(|local| local.group == remote.group) => {
                // The remote side of a registry probe takes this replica for a client.
                let is_registry_probe = || self.context.probes.iter().any(|probe| probe.connection == id);
                if is_established && remote.member < JOINING_MEMBER_OFFSET && !is_registry_probe() {
                    self.pacing.peers.push(id);
                }
                self.finish_due_round();
            }
            Some(_) => {
                let max_window_bytes = self.pacing.has_queue.then(|| self.pacing.budgets.inbound.get_size());
                if connection.poll_credit_demand(max_window_bytes) {
                    self.pacing.waiting_uploaders.push_back(id);
                }
            }
            None => {}
        }
    }

    fn finish_due_round(&mut self) {
        if !self.pacing.budgets.is_round_open() {
            return;
        }
        let peers = self.pacing.peers.iter().filter_map(|id| self.connections.get(id));
        let answer_count = peers.clone().filter(|connection| connection.open_probe_count == 0).count();
        let (now, quorum_size) = (Instant::now(), self.pacing.get_quorum_size());
        if answer_count >= quorum_size || self.pacing.budgets.has_round_timed_out(now) {
            let mut times = Vec::from_iter(peers.filter_map(|connection| read_round_trip_times(&connection.socket)));
            times.sort_unstable_by_key(|times| times.smoothed);
            times.truncate(quorum_size);
            let round_trips = times.into_iter().fold(RoundTripTimes::default(), |result, times| RoundTripTimes {
                shortest: result.shortest.max(times.shortest),
                smoothed: times.smoothed,
            });
            self.pacing.has_queue = self.pacing.budgets.finish_round(now, round_trips);
        }
    }

    /// Spends the budgets on the waiting connections, and then sends the probes that are due.
    pub(super) fn pace_bulk_traffic(&mut self) {
        self.finish_due_round();
        if self.pacing.peers.is_empty() {
            let BulkBudgets { outbound, inbound, .. } = &mut self.pacing.budgets;
            (outbound.remaining_bytes, inbound.remaining_bytes) = (UNLIMITED_BYTES, UNLIMITED_BYTES);
        }
        while self.pacing.budgets.inbound.remaining_bytes >= CREDIT_UNIT_BYTES
            && let Some(id) = self.pacing.waiting_uploaders.pop_front()
        {
            self.grant_credit(id);
        }
        while let remaining_bytes @ 1.. = self.pacing.budgets.outbound.remaining_bytes
            && let Some(id) = self.pacing.waiting_writers.pop_front()
        {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.is_waiting_for_budget = false;
            let share_bytes = MIN_SHARE_BYTES.max(remaining_bytes / (self.pacing.waiting_writers.len() + 1));
            self.write_connection_within(id, share_bytes.min(remaining_bytes));
        }
        self.pacing.budgets.outbound.limit_remaining_bytes();
        self.pacing.budgets.inbound.limit_remaining_bytes();
        if self.pacing.budgets.is_round_due() && !self.pacing.peers.is_empty() {
            self.pacing.budgets.start_round(Instant::now());
            for id in self.pacing.peers.clone() {
                let Some(connection) = self.connections.get_mut(&id) else { continue };
                connection.open_probe_count += 1;
                connection.queue.push_frame(Frame::Control(PROBE_CODE), Priority::High);
                self.write_connection_within(id, 0);
            }
        }
    }

    fn grant_credit(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let remaining_bytes = &mut self.pacing.budgets.inbound.remaining_bytes;
        let Some(credit) = &mut connection.granted_credit else { return };
        let granted_bytes = credit.grant_bytes(*remaining_bytes);
        *remaining_bytes -= granted_bytes;
        connection.queue.push_credit(granted_bytes);
        self.write_connection_within(id, 0);
    }
}
