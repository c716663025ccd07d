//! Admission of requests, and own batches.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use ssc_execution::{Payload, validate_request};
use ssc_messaging::Slice;
use ssc_types::{
    Action, ClientMessage, DeclineReason, MIN_PACED_REQUEST_BYTES, MonotonicTime, Now, Request, ServerMessage,
};

use super::Replica;
use crate::action::Work;
use crate::dissemination::batch::{Batch, FULL_BATCH_BYTES, limit_request_cost_us};
use crate::dissemination::message::{PeerMessage, Priority};
use crate::ingress::client_sink::ClientId;
use crate::ingress::client_sink::ClientSink;
use crate::ingress::clients::{RETRY_AFTER_MS, get_shedding_reason};
use crate::ingress::own_batch::{CheckedRequest, OwnBatchJob, OwnBatchResult};
use crate::ingress::request_queue::{FlowId, QueuedRequest};
use crate::ingress::waiters::Waiter;

/// The size of the uncertified own slices up to which slices share a batch with requests. A batch of slices of this size is paced.
const MAX_SHARED_SLICE_BYTES: usize = 128 << 10;
/// The size above which the transfer of a request may stall a group with slow links.
const LARGE_REQUEST_BYTES: usize = 128 << 10;

impl Replica {
    /// Handles a message of an anonymous client.
    pub fn handle_client_message(&mut self, now: Now, client: ClientId, message: ClientMessage) {
        let (tag, request) = match message {
            ClientMessage::Submit { tag, request } => (tag, request),
            ClientMessage::GetStatus => {
                return self.outbox.send_client(client, &ServerMessage::Status(Box::new(self.get_status(now))));
            }
            ClientMessage::GetVotedHeight => {
                let reply = ssc_types::AdminReply::VotedHeight(self.availability.voted_height);
                return self.outbox.send_client(client, &ServerMessage::Admin(Ok(reply)));
            }
            ClientMessage::Backup(command) => return self.handle_backup_command(now, client, None, command),
            ClientMessage::Admin(command) => {
                let result = self.handle_admin_command(now, None, command);
                return self.outbox.send_client(client, &ServerMessage::Admin(result));
            }
        };
        self.submit_request(now, Waiter { client, tag }, request);
    }

    fn is_preloading(&self) -> bool {
        self.state.get_pipeline().is_some_and(|pipeline| pipeline.executor.get_background_status().is_preloading)
    }

    fn submit_request(&mut self, now: Now, waiter: Waiter, request: Request) {
        match self.admit_request(now.monotonic, waiter, &request) {
            Ok(_) if self.clients.held_deployments.can_hold(&request) && self.is_preloading() => {
                self.clients.held_deployments.push_request(waiter, request);
            }
            Ok(flow) => {
                let id = request.compute_id(self.config.registry.cluster, self.config.id.group);
                self.clients.request_queue.push_request(flow, QueuedRequest::new(now.monotonic, waiter, id, request));
            }
            Err(reason) => self.decline_request(waiter, reason),
        }
    }

    /// Records time in which the driver has worked for the replica, and has waited neither for input nor for a log write.
    pub fn observe_busy_time(&mut self, duration: Duration) {
        self.clients.admission.observe_busy_time(duration);
        self.leader_streams.observe_busy_time(duration);
        self.load_balancer.observe_busy_time(duration);
    }

    /// Applies the checks that cost less than the signature, and returns the flow of `request`.
    fn admit_request(
        &mut self,
        now: MonotonicTime,
        waiter: Waiter,
        request: &Request,
    ) -> Result<FlowId, DeclineReason> {
        let settings = &self.config.settings;
        let is_admitting =
            self.availability.is_serving && !self.availability.is_draining() && !self.is_execution_delayed();
        let Some(status) = self.state.get_executor_status().filter(|_| is_admitting) else {
            return Err(DeclineReason::Unavailable);
        };
        if self.clients.waiters.get_count() >= settings.max_waiter_count {
            return Err(DeclineReason::Overloaded { retry_after_ms: RETRY_AFTER_MS });
        }
        if matches!(&request.action, Action::Update(call) if status.is_service_backlogged(&call.service))
            || !self.clients.waiters.has_service_capacity(&request.action, settings.max_waiter_count)
        {
            return Err(DeclineReason::ServiceOverloaded);
        }
        let flow = self.clients.assign_flow(now, waiter, request)?;
        validate_request(request).map(|()| flow).map_err(|error| DeclineReason::Invalid(error.to_string()))
    }

    pub(super) fn decline_request(&mut self, Waiter { client, tag }: Waiter, reason: DeclineReason) {
        self.counters.declined_request_count += 1;
        self.counters.shed_request_count +=
            u64::from(matches!(reason, DeclineReason::Overloaded { .. } | DeclineReason::ServiceOverloaded));
        self.outbox.send_client(client, &ServerMessage::Declined { tag, reason });
    }

    /// Declines the requests whose wait is over at `time`.
    pub(super) fn decline_waiters(&mut self, time: MonotonicTime, reason: DeclineReason) {
        for waiter in self.clients.waiters.remove_expired(time) {
            self.decline_request(waiter, reason.clone());
        }
    }

    /// Declines the waiters of a replica that does not serve. During a stall, those of large requests stay:
    /// their transfer may be its cause, and each retry would broadcast another copy.
    pub(super) fn decline_unserved_waiters(&mut self, is_stalled: bool) {
        let max_bytes = if is_stalled { LARGE_REQUEST_BYTES } else { usize::MAX };
        for waiter in self.clients.waiters.remove_by_size(max_bytes) {
            self.decline_request(waiter, DeclineReason::Unavailable);
        }
    }

    /// Ends the leases, and declines the requests that are in no batch.
    pub(super) fn decline_all_requests(&mut self) {
        self.clients.subscribers.end_all_leases(&mut self.outbox);
        for (waiter, _) in self.clients.held_deployments.take_requests() {
            self.decline_request(waiter, DeclineReason::Unavailable);
        }
        for queued in self.clients.request_queue.take_requests(u64::MAX, usize::MAX) {
            self.decline_request(queued.waiter, DeclineReason::Unavailable);
        }
    }

    /// Makes the next batch of an eager replica due once its share has left.
    pub(super) fn release_eager_batch(&mut self, now: Now) {
        let has_pending_share =
            self.log_writer.get_held_message_count() > 0 || self.consensus.has_pending_sign_request();
        if self.pacer.is_eager() && !has_pending_share {
            self.pacer.release_batch_early(now.monotonic);
        }
    }

    /// Frees the window of the applied batches, and declines the requests that have waited too long.
    fn update_admission(&mut self, now: Now) {
        self.clients.admission.set_leader(self.is_leader() && self.config.get_group().members.len() > 1);
        let applied_height = self.get_applied_height();
        self.clients.admission.remove_applied(now.monotonic, |digest| {
            self.pool.get(digest).is_none() && self.pool.find_certified_height(digest) <= applied_height
        });
        let (max_cost_us, are_disks_slow) =
            (self.write_throttle.get_max_batch_cost_us(), self.write_throttle.is_group_slow());
        self.clients.admission.follow_disks(max_cost_us, are_disks_slow);
        if let Some(expiry_time) = self.clients.admission.get_expiry_time(now.monotonic) {
            // Large requests also wait for slow links, and a decline would only make their client upload them again.
            let includes_paced = self.clients.admission.is_shedding(now.monotonic);
            let batch_cost_us = self.clients.admission.get_batch_cost_us();
            for (flow, waiter) in self.clients.request_queue.remove_expired(expiry_time, includes_paced, batch_cost_us)
            {
                self.clients.admission.observe_expiry(now.monotonic);
                self.decline_request(waiter, get_shedding_reason(flow));
            }
        }
    }

    /// Broadcasts the queued slices and requests, if a batch is due.
    ///
    /// Each kind has its own limit, so slices, whose calls are accepted already, never wait for requests. While slices
    /// are large, requests get a batch of their own, which a block can contain before those slices. Large requests
    /// always get one, which is paced.
    pub(super) fn send_own_batch(&mut self, now: Now) {
        if !self.is_preloading() {
            for (waiter, request) in self.clients.held_deployments.take_requests() {
                self.submit_request(now, waiter, request);
            }
        }
        self.update_admission(now);
        let batch_cost_us = self.clients.admission.get_batch_cost_us();
        // A slice that overtook a paced one of its stream would leave a gap.
        let has_slices = self.exchange.has_slices() && self.pool.has_own_slice_capacity() && !self.is_sending_slices();
        let (queue, has_capacity) = (&self.clients.request_queue, self.clients.admission.has_batch_capacity());
        let has_requests = has_capacity && queue.has_unpaced_request();
        let has_paced_requests = has_capacity && !self.paced_batches.is_sending() && queue.has_paced_request();
        if !self.availability.is_serving
            || self.clients.batch_job_count > 0
            || !(has_slices || has_requests || has_paced_requests)
        {
            return;
        }
        let is_full = (has_requests || has_paced_requests) && self.clients.request_queue.get_cost_us() >= batch_cost_us;
        if !is_full && !self.check_due(now, self.pacer.get_next_batch_time()) {
            return;
        }
        self.pacer.defer_batch(now.monotonic);
        self.wake_at(now.monotonic);

        let mut slices = if has_slices { self.exchange.take_slices(FULL_BATCH_BYTES) } else { Vec::new() };
        let mut slice_bytes = ssc_types::codec::compute_encoded_size(&slices);
        if !has_requests || slice_bytes + self.pool.measure_own_slices().1 >= MAX_SHARED_SLICE_BYTES {
            self.start_own_batch(now, Vec::new(), std::mem::take(&mut slices));
            slice_bytes = 0;
        }
        if has_requests {
            let max_cost_us = limit_request_cost_us(batch_cost_us, slices.len());
            let requests = self.clients.request_queue.take_selected_requests(
                max_cost_us,
                FULL_BATCH_BYTES - slice_bytes,
                |queued| !queued.is_paced(),
            );
            self.start_own_batch(now, requests, slices);
        }
        if has_paced_requests {
            let requests = self.clients.request_queue.take_selected_requests(
                batch_cost_us,
                self.paced_batches.get_full_batch_bytes(),
                QueuedRequest::is_paced,
            );
            self.start_own_batch(now, requests, Vec::new());
        }
    }

    /// Ends the wait of the leader for the batch of this replica.
    pub(super) fn send_ready(&mut self, now: Now) {
        if self.clients.batch_job_count == 0
            && self.pacer.get_ready_time().is_some_and(|time| self.check_due(now, time))
            && let Some(height) = self.pacer.take_ready_height()
            && let leader = self.consensus.get_status().leader
            && leader != self.config.id.member
        {
            self.outbox.send_member(leader, &PeerMessage::Ready(height));
        }
    }

    fn start_own_batch(&mut self, now: Now, requests: Vec<QueuedRequest>, slices: Vec<Slice>) {
        let (cluster, group) = (self.config.registry.cluster, self.config.id.group);
        let job = OwnBatchJob { cluster, group, serial_number: self.random.random(), requests, slices };
        self.start_client_work(now, Work::BuildBatch(job));
    }

    /// Broadcasts and pools an own batch with the valid `payload`.
    pub(super) fn broadcast_payload(&mut self, now: Now, payload: Payload) {
        let batch = Arc::new(Batch::encode(self.random.random(), payload));
        self.broadcast_batch(now, batch);
    }

    fn broadcast_batch(&mut self, now: Now, batch: Arc<Batch>) {
        let peers = self.outbox.get_connected_peers().to_vec();
        self.outbox.send_batch(&peers, &batch.digest, &batch.encoded, Priority::High);
        self.pool.insert(now.monotonic, self.config.id.member, batch);
    }

    /// Registers the waiters of the valid requests, declines the others, and broadcasts the batch.
    pub(super) fn handle_own_batch(&mut self, now: Now, result: OwnBatchResult) {
        let (cluster, group) = (self.config.registry.cluster, self.config.id.group);
        self.clients.batch_job_count -= 1;
        let is_paced = result.requests.first().is_some_and(|request| request.size >= MIN_PACED_REQUEST_BYTES);
        for CheckedRequest { id, service, waiter, admission_time, size, is_valid } in result.requests {
            if !is_valid {
                let reason = format!("a signature is not valid for group {group} of cluster {cluster}");
                self.decline_request(waiter, DeclineReason::Invalid(reason));
            } else if !self.availability.is_serving {
                self.decline_request(waiter, DeclineReason::Unavailable);
            } else if let Some(displaced) = self.clients.waiters.insert(admission_time, id, service, size, waiter) {
                self.decline_request(displaced, DeclineReason::WaitExpired);
            }
        }
        result.invalid_slices.iter().for_each(|slice| self.exchange.handle_invalid_slice(now, slice));
        if let Some(batch) = result.batch {
            if is_paced || (result.batched_requests.is_none() && batch.encoded.len() >= MAX_SHARED_SLICE_BYTES) {
                self.paced_batches.push_batch(now.monotonic, batch.encoded.clone(), (batch, result.batched_requests));
                return self.send_batch_parts(now);
            }
            self.broadcast_batch(now, batch);
        }
        if let Some(requests) = result.batched_requests {
            self.clients.admission.insert_batch(now.monotonic, requests);
        }
    }
}
