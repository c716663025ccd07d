//! Sends and receives the parts of [paced batches](crate::dissemination::paced_batches).

use std::collections::BTreeSet;
use std::time::Duration;

use ssc_types::{DeclineReason, MIN_PACED_REQUEST_BYTES, MemberIndex, Now};

use super::Replica;
use crate::dissemination::message::PeerMessage;
use crate::dissemination::paced_batches::BatchPart;
use crate::error::PeerError;
use crate::log::block_log::BlockKey;
use crate::pipeline::block_window::Fetch;

/// The reply to the original arrives within this time. An earlier decline would make the client send another copy.
const COPY_DECLINE_DELAY: Duration = Duration::from_secs(1);

impl Replica {
    /// A batch enters the pool and the admission window with its last part, so its transfer holds up no other request.
    pub(super) fn send_batch_parts(&mut self, now: Now) {
        while self.paced_batches.is_sending() {
            let (peers, quorum_size) =
                (self.outbox.get_connected_peers().to_vec(), self.config.get_group().get_quorum_size());
            let send_part = |peer, part| self.outbox.send_member(peer, &PeerMessage::BatchPart(part));
            let Some(((batch, requests), recipients)) =
                self.paced_batches.send_parts(now.monotonic, &peers, quorum_size, send_part)
            else {
                break;
            };
            for peer in recipients {
                self.outbox.track_sent_batch(peer, &batch.digest, batch.encoded.len());
            }
            self.pool.insert(now.monotonic, self.config.id.member, batch);
            if let Some(requests) = requests {
                self.clients.admission.insert_batch(now.monotonic, requests);
            }
        }
        if let Some(deadline) = self.paced_batches.get_deadline() {
            self.wake_at(deadline);
        }
    }

    pub(super) fn is_sending_slices(&self) -> bool {
        self.paced_batches.iter_contexts().any(|(_, requests)| requests.is_none())
    }

    /// Drops the queued large requests that the certified block `key` contains. Their clients have timed out at another member.
    pub(super) fn drop_ordered_copies(&mut self, now: Now, key: BlockKey) {
        let Some(entry) = self.window.blocks.get(&key).filter(|_| self.clients.request_queue.has_paced_request())
        else {
            return;
        };
        let requests = entry.iter_batches().flat_map(|batch| &batch.payload.requests);
        let large_requests = requests.filter(|(_, request)| request.measure_queued_bytes() >= MIN_PACED_REQUEST_BYTES);
        let ids = BTreeSet::from_iter(large_requests.map(|(id, _)| id));
        let waiters = self.clients.request_queue.remove_ordered_copies(|id| ids.contains(id));
        self.clients
            .copy_waiters
            .extend(waiters.into_iter().map(|waiter| (now.monotonic + COPY_DECLINE_DELAY, waiter)));
    }

    /// A client that still waits sends its request again, and that copy gets the outcome.
    pub(super) fn decline_dropped_copies(&mut self, now: Now) {
        while let Some(&(time, waiter)) = self.clients.copy_waiters.front()
            && self.check_due(now, time)
        {
            self.clients.copy_waiters.pop_front();
            self.decline_request(waiter, DeclineReason::WaitExpired);
        }
    }

    /// Takes the batches of `fetch` out of it whose last parts a proposal has overtaken, because a fetch is not paced.
    pub(super) fn accept_withheld_batches(&mut self, now: Now, fetch: &mut Fetch) {
        let references = self.window.blocks.get(&fetch.key).into_iter().flat_map(|entry| &entry.list.batches);
        let batches = Vec::from_iter(references.filter_map(|reference| {
            let index = fetch.digests.iter().position(|digest| *digest == reference.digest)?;
            self.paced_batches.take_withheld_batch(reference).inspect(|_| _ = fetch.digests.remove(index))
        }));
        for (origin, encoded) in batches {
            if let Err(error) = self.handle_batch(now, origin, encoded) {
                tracing::warn!(origin, "a block names an invalid batch: {error}");
            }
            self.wake_at(now.monotonic);
        }
    }

    pub(super) fn handle_batch_part(
        &mut self,
        now: Now,
        sender: MemberIndex,
        part: BatchPart,
    ) -> Result<(), PeerError> {
        self.consensus.observe_transfer(now, sender);
        let acknowledgement = self.paced_batches.build_acknowledgement(now.monotonic, &part);
        self.outbox.send_member(sender, &PeerMessage::PartAcknowledgement(acknowledgement));
        let encoded = self.paced_batches.handle_part(now.monotonic, sender, part);
        encoded.map_or(Ok(()), |encoded| self.handle_batch(now, sender, encoded))
    }
}
