//! The encoding of calls and responses in stream messages.
//!
//! A stream message is a sequence of [`Item`]s: all calls, or all responses, of one block to one group, up to
//! [`MESSAGE_BYTES`]. An item inherits from the items before it in the same message, so a fan-out carries its caller
//! and its payload once, and each callee name only as far as it differs from the previous name.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use ssc_messaging::{MAX_MESSAGE_BYTES, Streams};
use ssc_runtime::Handle;
use ssc_types::{
    Bytes, CallOutcome, Digest, GroupId, MAX_PAYLOAD_BYTES, MAX_SERVICE_NAME_BYTES, MethodName, ServiceName, Timestamp,
    codec, prefetch_value,
};

use crate::calls::message_kind::MessageKind;
use crate::calls::shortcut::{Shortcut, ShortcutTarget, TailCallDigest};
use crate::scheduler::task::{CallOrigin, CallPayload, InvocationKey, QueuedCall};
use crate::state::outcomes::measure_outcome;

/// The size at which a message is closed. Repeated payloads count, which bounds the expansion at the receiver.
const MESSAGE_BYTES: usize = 16 << 10;

/// About the size of the items of a call or a response, without their argument or reply.
const PREFETCHED_ITEM_BYTES: usize = 64;

/// A transaction with this many calls is a *fan-out*. Its calls and their responses may linger in their streams.
pub const MIN_FAN_OUT_CALL_COUNT: usize = 4;

const _: () = assert!(MAX_PAYLOAD_BYTES + 1024 <= MAX_MESSAGE_BYTES && 3 * MESSAGE_BYTES <= MAX_MESSAGE_BYTES);

#[derive(Debug, Serialize, Deserialize)]
pub enum Item<'a> {
    /// The sender of the following calls.
    Caller {
        invocation: InvocationKey,
        name: NameDelta<'a>,
        depth: u32,
        is_one_way: bool,
    },
    /// The payload of the following calls.
    Payload {
        method: MethodName,
        #[serde(serialize_with = "serialize_bytes")]
        argument: &'a [u8],
        start_deadline: Option<Timestamp>,
    },
    Call {
        handle: Handle,
        callee: NameDelta<'a>,
    },
    /// The receiver of the following responses.
    Receiver(InvocationKey),
    Response {
        handle: Handle,
        outcome: CallOutcome,
    },
    /// Starts each message of calls. A group that repeats a lost call after a rollback thereby forks its stream.
    Block(BlockTag),
    /// The next call is a tail call, and the copy of its outcome goes here.
    Target(ShortcutTarget),
    /// A notice or a copy for the receiver.
    ReplyPart {
        handle: Handle,
        part: Shortcut,
    },
    /// The following calls of the last caller are part of a fan-out, so their responses may linger.
    FanOut,
}

/// The first bytes of [`Item::Receiver`], [`Item::Response`], [`Item::ReplyPart`] and [`CallOutcome::Replied`].
const RECEIVER_TAG: u8 = MessageKind::Responses as u8;
const RESPONSE_TAG: u8 = 4;
const REPLY_PART_TAG: u8 = 7;
const REPLIED_TAG: u8 = 0;

/// The prefix of the digest of a block.
type BlockTag = [u8; 4];

fn serialize_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// A name, relative to the previous name in the message.
#[derive(Debug, Serialize, Deserialize)]
pub struct NameDelta<'a> {
    shared_bytes: u8,
    suffix: &'a str,
}

impl<'a> NameDelta<'a> {
    fn encode(name: &'a ServiceName, previous: &mut Option<ServiceName>) -> Self {
        let pairs = name.as_str().bytes().zip(previous.as_ref().map_or("", ServiceName::as_str).bytes());
        let shared_bytes = pairs.take_while(|(left, right)| left == right).count();
        *previous = Some(name.clone());
        Self { shared_bytes: shared_bytes as u8, suffix: &name.as_str()[shared_bytes..] }
    }

    fn decode(&self, previous: &mut String) -> Option<ServiceName> {
        previous.truncate(self.shared_bytes.into());
        previous.push_str(self.suffix);
        previous.parse().ok()
    }
}

/// An open message.
#[derive(Debug, Default)]
struct MessageBuffer {
    bytes: Vec<u8>,
    repeated_bytes: usize,
    invocation: Option<InvocationKey>,
    payload: Option<CallPayload>,
    name: Option<ServiceName>,
    /// The size of the items that may linger. The message may if all its items do.
    lingering_bytes: usize,
}

impl MessageBuffer {
    fn push_item(&mut self, item: &Item) {
        codec::encode_into(item, &mut self.bytes);
    }

    /// Starts to load the memory that an item with `content_bytes` writes.
    fn prefetch_end(&mut self, content_bytes: usize) {
        let spare_bytes = self.bytes.spare_capacity_mut();
        let byte_count = (PREFETCHED_ITEM_BYTES + content_bytes).min(8 * PREFETCHED_ITEM_BYTES);
        prefetch_value(&spare_bytes[..spare_bytes.len().min(byte_count)]);
    }

    fn is_full(&self) -> bool {
        self.bytes.len() + self.repeated_bytes >= MESSAGE_BYTES
    }

    fn close_message(&mut self, streams: &mut Streams, destination: GroupId, is_response: bool) {
        if !self.bytes.is_empty() {
            let may_linger = std::mem::take(&mut self.lingering_bytes) == self.bytes.len();
            streams.push_message_with_hint(destination, &self.bytes, is_response, may_linger);
            self.bytes.clear();
            self.bytes.shrink_to(2 * MESSAGE_BYTES);
            (self.repeated_bytes, self.invocation, self.payload, self.name) = (0, None, None, None);
        }
    }
}

#[derive(Debug, Default)]
struct Destination {
    calls: MessageBuffer,
    responses: MessageBuffer,
    is_used: bool,
}

/// The open messages of the current block.
#[derive(Debug)]
pub struct Outbox {
    destinations: Vec<Destination>,
    /// The destinations of the current block.
    used_groups: Vec<GroupId>,
    block_digest: Digest,
    block_tag: BlockTag,
    /// The fan-outs of other groups whose calls the current block has inducted.
    inducted_fan_outs: HashSet<(GroupId, InvocationKey)>,
}

impl Outbox {
    pub fn new(group_count: usize) -> Self {
        Self {
            destinations: (0..group_count).map(|_| Destination::default()).collect(),
            used_groups: Vec::new(),
            block_digest: Digest::default(),
            block_tag: BlockTag::default(),
            inducted_fan_outs: HashSet::default(),
        }
    }

    pub fn set_group_count(&mut self, group_count: usize) {
        self.destinations.resize_with(group_count, Destination::default);
    }

    pub fn begin_block(&mut self, block_digest: &Digest) {
        self.block_tag = *block_digest.0.first_chunk().expect("a digest is longer than a BlockTag");
        self.inducted_fan_outs.clear();
        self.block_digest = *block_digest;
    }

    pub fn get_block_digest(&self) -> &Digest {
        &self.block_digest
    }

    /// Lets the responses of the current block to `invocation` of group `source` linger.
    pub fn mark_fan_out(&mut self, source: GroupId, invocation: InvocationKey) {
        self.inducted_fan_outs.insert((source, invocation));
    }

    /// Starts to load the open calls to each group of `calls`, which has the size of each argument, into the CPU cache.
    pub fn prefetch_calls(&mut self, calls: impl Iterator<Item = (GroupId, usize)> + Clone) {
        calls.clone().for_each(|(group, _)| prefetch_value(&self.destinations[group.to_index()].calls));
        calls.for_each(|(group, bytes)| self.destinations[group.to_index()].calls.prefetch_end(bytes));
    }

    /// Likewise for the open responses to `groups`, which may be unknown.
    pub fn prefetch_responses(&mut self, groups: impl Iterator<Item = GroupId> + Clone) {
        groups.clone().filter_map(|group| self.destinations.get(group.to_index())).for_each(prefetch_value);
        for group in groups {
            if let Some(destination) = self.destinations.get_mut(group.to_index()) {
                destination.responses.prefetch_end(PREFETCHED_ITEM_BYTES);
            }
        }
    }

    fn mark_used(&mut self, group: GroupId) {
        if !std::mem::replace(&mut self.destinations[group.to_index()].is_used, true) {
            self.used_groups.push(group);
        }
    }

    pub fn push_call(
        &mut self,
        streams: &mut Streams,
        destination: GroupId,
        callee: &ServiceName,
        call: QueuedCall,
        target: Option<ShortcutTarget>,
        is_fan_out: bool,
    ) {
        self.mark_used(destination);
        let buffer = &mut self.destinations[destination.to_index()].calls;
        if call.payload.argument.len() >= MESSAGE_BYTES {
            buffer.close_message(streams, destination, false);
        }
        let start_offset = buffer.bytes.len();
        if buffer.bytes.is_empty() {
            buffer.push_item(&Item::Block(self.block_tag));
        }
        let CallOrigin { invocation, handle, is_one_way, .. } = call.origin;
        if buffer.invocation.replace(invocation) != Some(invocation) {
            let name = NameDelta::encode(&call.caller, &mut buffer.name);
            buffer.push_item(&Item::Caller { invocation, name, depth: call.depth, is_one_way });
            if is_fan_out {
                buffer.push_item(&Item::FanOut);
            }
        }
        if buffer.payload.as_ref() == Some(&call.payload) {
            buffer.repeated_bytes += call.payload.argument.len();
        } else {
            let CallPayload { method, argument, start_deadline } = &call.payload;
            buffer.push_item(&Item::Payload { method: method.clone(), argument, start_deadline: *start_deadline });
            buffer.payload = Some(call.payload);
        }
        if let Some(target) = target {
            buffer.push_item(&Item::Target(target));
        }
        let callee = NameDelta::encode(callee, &mut buffer.name);
        buffer.push_item(&Item::Call { handle, callee });
        if is_fan_out {
            buffer.lingering_bytes += buffer.bytes.len() - start_offset;
        }
        if buffer.is_full() {
            buffer.close_message(streams, destination, false);
        }
    }

    pub fn push_response(&mut self, streams: &mut Streams, origin: CallOrigin, outcome: CallOutcome) {
        let is_large = measure_outcome(&outcome) >= MESSAGE_BYTES as u64;
        let item = Item::Response { handle: origin.handle, outcome };
        self.push_response_item(streams, (origin.group, origin.invocation), &item, is_large);
    }

    pub fn push_reply_part(&mut self, streams: &mut Streams, target: ShortcutTarget, part: Shortcut) {
        let item = Item::ReplyPart { handle: target.handle, part };
        self.push_response_item(streams, (target.group, target.invocation), &item, false);
    }

    /// If `is_large`, `item` starts a message.
    #[inline]
    fn push_response_item(
        &mut self,
        streams: &mut Streams,
        (group, receiver): (GroupId, InvocationKey),
        item: &Item,
        is_large: bool,
    ) {
        self.mark_used(group);
        let buffer = &mut self.destinations[group.to_index()].responses;
        if is_large {
            buffer.close_message(streams, group, true);
        }
        let start_offset = buffer.bytes.len();
        if buffer.invocation.replace(receiver) != Some(receiver) {
            buffer.push_item(&Item::Receiver(receiver));
        }
        buffer.push_item(item);
        if self.inducted_fan_outs.contains(&(group, receiver)) {
            buffer.lingering_bytes += buffer.bytes.len() - start_offset;
        }
        if buffer.is_full() {
            buffer.close_message(streams, group, true);
        }
    }

    /// Appends the open messages to `group` to its stream.
    pub fn close_messages(&mut self, streams: &mut Streams, group: GroupId) {
        let destination = &mut self.destinations[group.to_index()];
        destination.responses.close_message(streams, group, true);
        destination.calls.close_message(streams, group, false);
    }

    pub fn finish_block(&mut self, streams: &mut Streams) {
        self.used_groups.sort_unstable();
        streams.prefetch_pairs(self.used_groups.iter().copied());
        for group in std::mem::take(&mut self.used_groups) {
            self.destinations[group.to_index()].is_used = false;
            self.close_messages(streams, group);
        }
    }
}

/// Iterates over the calls that the leading replies and reply parts of `message` answer, without an allocation.
pub fn iter_receivers(mut message: &[u8]) -> impl Iterator<Item = (InvocationKey, Handle)> {
    let mut invocation = InvocationKey::default();
    std::iter::from_fn(move || {
        if let [RECEIVER_TAG, remainder @ ..] = message {
            (invocation, message) = postcard::take_from_bytes(remainder).ok()?;
        }
        if let [REPLY_PART_TAG, remainder @ ..] = message {
            let handle;
            ((handle, ..), message) =
                postcard::take_from_bytes::<(Handle, u8, GroupId, TailCallDigest, &[u8])>(remainder).ok()?;
            return Some((invocation, handle));
        }
        let ((RESPONSE_TAG, handle, REPLIED_TAG, _), remainder) =
            postcard::take_from_bytes::<(u8, Handle, u8, &[u8])>(message).ok()?
        else {
            return None;
        };
        message = remainder;
        Some((invocation, handle))
    })
}

/// A decoded call or response.
#[derive(Debug, PartialEq, Eq)]
pub enum Incoming {
    Call { callee: ServiceName, call: QueuedCall, target: Option<ShortcutTarget> },
    ReplyPart { invocation: InvocationKey, handle: Handle, part: Shortcut },
    Response { invocation: InvocationKey, handle: Handle, outcome: CallOutcome },
    FanOut(InvocationKey),
}

/// Iterates over the calls and responses of one message, up to its end or its first malformed item.
pub struct MessageReader<'a> {
    source: GroupId,
    message: &'a Bytes,
    remainder: &'a [u8],
    name: String,
    invocation: InvocationKey,
    caller: Option<(ServiceName, u32, bool)>,
    payload: Option<CallPayload>,
}

impl<'a> MessageReader<'a> {
    pub fn new(source: GroupId, message: &'a Bytes) -> Self {
        let (name, invocation) = (String::with_capacity(MAX_SERVICE_NAME_BYTES), InvocationKey::default());
        Self { source, message, remainder: message, name, invocation, caller: None, payload: None }
    }
}

impl Iterator for MessageReader<'_> {
    type Item = Incoming;

    fn next(&mut self) -> Option<Incoming> {
        let mut target = None;
        loop {
            let (item, remainder) = postcard::take_from_bytes(std::mem::take(&mut self.remainder)).ok()?;
            self.remainder = remainder;
            match item {
                Item::Caller { invocation, name, depth, is_one_way } => {
                    self.invocation = invocation;
                    self.caller = Some((name.decode(&mut self.name)?, depth, is_one_way));
                }
                Item::Payload { method, argument, start_deadline } => {
                    self.payload =
                        Some(CallPayload { method, argument: self.message.slice_ref(argument), start_deadline });
                }
                Item::Call { handle, callee } => {
                    let (caller, depth, is_one_way) = self.caller.clone()?;
                    let origin = CallOrigin {
                        group: self.source,
                        invocation: self.invocation,
                        handle,
                        is_one_way,
                        generation: 0,
                    };
                    let call = QueuedCall { origin, caller, depth, payload: self.payload.clone()? };
                    return Some(Incoming::Call { callee: callee.decode(&mut self.name)?, call, target });
                }
                Item::Block(_) => {}
                Item::Target(next_target) => target = Some(next_target),
                Item::ReplyPart { handle, part } => {
                    return Some(Incoming::ReplyPart { invocation: self.invocation, handle, part });
                }
                Item::FanOut => return Some(Incoming::FanOut(self.invocation)),
                Item::Receiver(invocation) => self.invocation = invocation,
                Item::Response { handle, outcome } => {
                    return Some(Incoming::Response { invocation: self.invocation, handle, outcome });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_messages_with_nothing_but_fan_out_calls_or_their_responses_linger() {
        let registry = ssc_crypto::deal_cluster(&[1, 1], |_| String::new(), [1; 32]).0;
        let name: ServiceName = "test/feed".parse().unwrap();
        let run_block = |group: u16, fill_outbox: &mut dyn FnMut(&mut Outbox, &mut Streams)| {
            let (mut state, mut outbox) = (ssc_types::MemoryState::default(), Outbox::new(2));
            let mut streams = Streams::load(&registry, GroupId(group), &state).unwrap();
            fill_outbox(&mut outbox, &mut streams);
            let calls = Bytes::from(outbox.destinations[1].calls.bytes.clone());
            outbox.finish_block(&mut streams);
            let snapshot = streams.finish_block(&mut state, Timestamp(0)).unwrap();
            (calls, snapshot.get_urgent_end_index(GroupId(1 - group)) == 0)
        };
        for flags in [[true, true], [true, false], [false, true]] {
            let (calls, do_calls_linger) = run_block(0, &mut |outbox, streams| {
                for (invocation_id, is_fan_out) in (0..).zip(flags) {
                    let invocation = InvocationKey { service_id: 1, invocation_id };
                    let origin =
                        CallOrigin { group: GroupId(0), invocation, handle: 1, is_one_way: false, generation: 0 };
                    let payload = CallPayload {
                        method: "deliver".parse().unwrap(),
                        argument: Bytes::new(),
                        start_deadline: None,
                    };
                    let call = QueuedCall { origin, caller: name.clone(), depth: 1, payload };
                    outbox.push_call(streams, GroupId(1), &name, call, None, is_fan_out);
                }
            });
            let (_, do_responses_linger) = run_block(1, &mut |outbox, streams| {
                for incoming in MessageReader::new(GroupId(0), &calls) {
                    match incoming {
                        Incoming::FanOut(invocation) => outbox.mark_fan_out(GroupId(0), invocation),
                        Incoming::Call { call, .. } => {
                            outbox.push_response(streams, call.origin, CallOutcome::Replied(Bytes::new()))
                        }
                        other => panic!("unexpected item {other:?}"),
                    }
                }
            });
            assert_eq!([do_calls_linger, do_responses_linger], [flags == [true, true]; 2]);
        }
    }

    #[test]
    fn receivers_are_read_from_the_encoding_of_items() {
        let (mut buffer, key) = (MessageBuffer::default(), InvocationKey { service_id: 300, invocation_id: 7 });
        buffer.push_item(&Item::Receiver(key));
        let part =
            crate::calls::shortcut::ReplyPart { callee_group: GroupId(300), digest: [200; 16], bytes: "part".into() };
        buffer.push_item(&Item::ReplyPart { handle: 2, part: Shortcut::Copy(part) });
        for handle in [1, 200] {
            buffer.push_item(&Item::Response { handle, outcome: CallOutcome::Replied("reply".into()) });
        }
        assert_eq!(Vec::from_iter(iter_receivers(&buffer.bytes)), [(key, 2), (key, 1), (key, 200)]);
        assert_eq!(buffer.bytes[0], MessageKind::Responses as u8);
        assert_eq!(MessageKind::classify_message(&codec::encode(&Item::Block([0; 4]))), MessageKind::Calls);
    }
}
