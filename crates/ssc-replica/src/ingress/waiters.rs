//! Clients that wait for the certified outcome of a request.

use std::collections::BTreeMap;
use std::collections::hash_map;
use std::hash::BuildHasher;
use std::sync::LazyLock;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use ssc_execution::{ExecutedBlock, Lease};
use ssc_types::{
    Action, CallOutcome, CertifiedReplies, DurationHistogram, MAX_FRAME_BYTES, MAX_PAYLOAD_BYTES, MonotonicTime, Reply,
    RequestId, RequestOutcome, RequestTag, ServerMessage, Signature,
};

use crate::ingress::client_sink::ClientId;

/// How long a client may wait. An update that awaits a stalled group takes longer, and its client submits it again.
const WAITER_LIFETIME: Duration = Duration::from_secs(30);
/// The lifetime while half of the waiters are in use, so that those of a stalled group do not keep out all others.
const CONTENDED_WAITER_LIFETIME: Duration = Duration::from_secs(1);
const MAX_WAITERS_PER_REQUEST: usize = 4;
/// The estimated size at which a message of replies is full.
const FULL_MESSAGE_BYTES: usize = 1 << 20;
/// An upper bound on a reply without its value or message, and on its part of the proof.
const REPLY_OVERHEAD_BYTES: usize = 1024;

const _: () = assert!(FULL_MESSAGE_BYTES + 2 * MAX_PAYLOAD_BYTES < MAX_FRAME_BYTES);

/// Its random seed keeps clients from choosing names that collide.
static SERVICE_HASHER: LazyLock<foldhash::quality::RandomState> = LazyLock::new(Default::default);

/// Where the answer to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Waiter {
    pub client: ClientId,
    pub tag: RequestTag,
}

struct Entry {
    waiters: SmallVec<[Waiter; 1]>,
    /// When the newest waiter was admitted.
    admission_time: MonotonicTime,
    service: Option<ServiceHash>,
    request_bytes: usize,
}

/// Identifies the service of an update. Reads are answered in their block, so they need no share.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ServiceHash(u64);

impl ServiceHash {
    pub fn from_action(action: &Action) -> Option<Self> {
        let Action::Update(call) = action else { return None };
        Some(Self(SERVICE_HASHER.hash_one(&call.service)))
    }
}

/// The number of entries of each service that has any.
#[derive(Default)]
struct ServiceCounts(HashMap<ServiceHash, usize>);

impl ServiceCounts {
    fn remove_entry(&mut self, entry: &Entry) {
        if let Some(hash_map::Entry::Occupied(mut count)) = entry.service.map(|service| self.0.entry(service)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Waiters {
    entries: HashMap<RequestId, Entry>,
    service_counts: ServiceCounts,
}

impl Waiters {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether the service of `action` holds fewer of the `max_count` entries than are unused.
    pub fn has_service_capacity(&self, action: &Action, max_count: usize) -> bool {
        let unused_count = max_count.saturating_sub(self.get_count());
        let count_entries = || self.service_counts.0.get(&ServiceHash::from_action(action)?).copied();
        self.get_count() < unused_count || count_entries().unwrap_or(0) < unused_count
    }

    /// Registers `waiter`, which has supplied the request `id` with a valid signature. Returns the waiter that it
    /// displaces, if the request has too many.
    pub fn insert(
        &mut self,
        admission_time: MonotonicTime,
        id: RequestId,
        service: Option<ServiceHash>,
        request_bytes: usize,
        waiter: Waiter,
    ) -> Option<Waiter> {
        let entry = self.entries.entry(id).or_insert_with(|| {
            if let Some(service) = service {
                *self.service_counts.0.entry(service).or_default() += 1;
            }
            Entry { waiters: SmallVec::new(), admission_time, service, request_bytes }
        });
        entry.admission_time = admission_time;
        if !entry.waiters.contains(&waiter) {
            entry.waiters.push(waiter);
        }
        (entry.waiters.len() > MAX_WAITERS_PER_REQUEST).then(|| entry.waiters.remove(0))
    }

    /// Returns by how much the lifetime of waiters is shortened, if there may be `max_count`.
    pub fn compute_lifetime_reduction(&self, max_count: usize) -> Duration {
        if 2 * self.get_count() > max_count { WAITER_LIFETIME - CONTENDED_WAITER_LIFETIME } else { Duration::ZERO }
    }

    /// Removes the waiters whose lifetime is over at `now`, and returns them in a deterministic order.
    pub fn remove_expired(&mut self, now: MonotonicTime) -> Vec<Waiter> {
        self.remove_selected(|entry| entry.admission_time + WAITER_LIFETIME <= now)
    }

    /// Like [`Self::remove_expired`], for the waiters of the requests of at most `max_bytes`.
    pub fn remove_by_size(&mut self, max_bytes: usize) -> Vec<Waiter> {
        self.remove_selected(|entry| entry.request_bytes <= max_bytes)
    }

    fn remove_selected(&mut self, is_selected: impl Fn(&Entry) -> bool) -> Vec<Waiter> {
        let removed = self
            .entries
            .extract_if(|_, entry| is_selected(entry))
            .inspect(|(_, entry)| self.service_counts.remove_entry(entry));
        let mut waiters: Vec<Waiter> = removed.flat_map(|(_, entry)| entry.waiters).collect();
        waiters.sort_unstable();
        self.entries.shrink_to(4 * self.entries.len() + 1024);
        self.service_counts.0.shrink_to(self.entries.capacity());
        waiters
    }

    /// Pairs each of `leases` with the clients that wait for its request.
    pub fn assign_leases(&self, leases: Vec<Lease>) -> Vec<(ClientId, Lease)> {
        let mut assignments = Vec::new();
        for lease in leases {
            let waiters = self.entries.get(&lease.request_id).into_iter().flat_map(|entry| &entry.waiters);
            assignments.extend(waiters.map(|waiter| (waiter.client, lease.clone())));
        }
        assignments
    }

    /// Removes the waiters that `block` answers, and returns their replies by client in leaf order.
    pub fn take_replies(
        &mut self,
        now: MonotonicTime,
        block: &mut ExecutedBlock,
        durations: &mut DurationHistogram,
    ) -> BTreeMap<ClientId, Vec<Reply>> {
        let mut replies: BTreeMap<ClientId, Vec<Reply>> = BTreeMap::new();
        for (leaf_index, (id, outcome)) in (0..).zip(block.replies.drain(..)) {
            let Some(entry) = self.entries.remove(&id) else { continue };
            self.service_counts.remove_entry(&entry);
            durations.record_duration(now.saturating_sub(entry.admission_time));
            for Waiter { client, tag } in entry.waiters {
                replies.entry(client).or_default().push(Reply { tag, leaf_index, outcome: outcome.clone() });
            }
        }
        replies
    }
}

/// Splits the `replies` of one client into messages with their proofs.
pub(crate) fn build_messages(
    block: &ExecutedBlock,
    signature: Signature,
    mut replies: Vec<Reply>,
) -> Vec<ServerMessage> {
    let (header, leaf_count) = (block.header.summarize(), block.reply_tree.get_leaf_count());
    let mut messages = Vec::new();
    while !replies.is_empty() {
        let remainder = replies.split_off(count_message_replies(&replies));
        let leaf_indices: Vec<u32> = replies.iter().map(|reply| reply.leaf_index).collect();
        let proof = block.reply_tree.build_proof(&leaf_indices);
        messages.push(ServerMessage::Replies(CertifiedReplies { header, signature, leaf_count, replies, proof }));
        replies = remainder;
    }
    messages
}

/// Returns how many of `replies` share the first message. A leaf appears at most once in a message.
fn count_message_replies(replies: &[Reply]) -> usize {
    let mut size = 0;
    let is_last = |pair: &[Reply]| {
        size += REPLY_OVERHEAD_BYTES + get_variable_size(&pair[0].outcome);
        size >= FULL_MESSAGE_BYTES || pair[0].leaf_index == pair[1].leaf_index
    };
    replies.windows(2).position(is_last).map_or(replies.len(), |index| index + 1)
}

fn get_variable_size(outcome: &RequestOutcome) -> usize {
    match outcome {
        RequestOutcome::Completed(CallOutcome::Replied(value)) => value.len(),
        RequestOutcome::Completed(CallOutcome::Rejected(rejection)) => rejection.message.len(),
        RequestOutcome::Completed(CallOutcome::Failed(failure)) => failure.message.len(),
        RequestOutcome::Expired | RequestOutcome::Pending | RequestOutcome::Unknown(_) | RequestOutcome::Moved(_) => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_reply(leaf_index: u32, size: usize) -> Reply {
        Reply { tag: 0, leaf_index, outcome: RequestOutcome::Completed(CallOutcome::Replied(vec![0; size].into())) }
    }

    #[test]
    fn message_ends_when_full_or_before_a_repeated_leaf() {
        assert_eq!(count_message_replies(&[build_reply(0, 1), build_reply(1, 1)]), 2);
        assert_eq!(count_message_replies(&[build_reply(0, 1), build_reply(1, 1), build_reply(1, 1)]), 2);
        assert_eq!(count_message_replies(&[build_reply(0, MAX_PAYLOAD_BYTES), build_reply(1, 1)]), 1);
    }

    #[test]
    fn waiters_per_request_are_bounded_and_expire() {
        let mut waiters = Waiters::default();
        let build_waiter = |tag| Waiter { client: ClientId(1), tag };
        let displaced: Vec<_> = [0, 0, 1, 2, 3, 4]
            .into_iter()
            .filter_map(|tag| waiters.insert(Duration::ZERO, RequestId::default(), None, 0, build_waiter(tag)))
            .collect();
        assert_eq!(displaced, [build_waiter(0)]);
        assert_eq!(waiters.remove_expired(WAITER_LIFETIME / 2), []);
        assert_eq!(waiters.remove_expired(WAITER_LIFETIME), [1, 2, 3, 4].map(build_waiter));
    }

    #[test]
    fn waiters_expire_early_only_while_over_half_are_in_use() {
        let (mut waiters, waiter) = (Waiters::default(), Waiter { client: ClientId(1), tag: 0 });
        waiters.insert(Duration::ZERO, RequestId::default(), None, 0, waiter);
        for (max_count, expected) in [(2, vec![]), (1, vec![waiter])] {
            let time = CONTENDED_WAITER_LIFETIME + waiters.compute_lifetime_reduction(max_count);
            assert_eq!(waiters.remove_expired(time), expected);
        }
    }
}
