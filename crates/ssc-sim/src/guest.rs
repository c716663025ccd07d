//! The arguments and the journal of `ledger.wat`. All integers are little-endian and 32 bits wide.
//!
//! The argument of `run` is a tree of invocations. Each one credits its amount, sends its calls in order and debits
//! their amounts, awaits all of them, and refunds those that did not reply. It journals each of these steps.
//!
//! Its reply has its ID and the index of its start in the journal, followed by the ID and the result of an accepted tail call.
//! The service that receives such a result journals it. A group passes on only CBOR as a result, so the reply is a byte string, or a
//! pair of one and the result.

use std::sync::LazyLock;

use ssc_types::{
    AUTHORIZATION_METHOD, Action, Bytes, Digest, Domain, EventIndex, IdempotencyKey, MethodCall, ServiceName,
    SubscriptionRequest,
};
use ssc_value::schema::{KeyLayout, Node, Schema, StorageField};

/// The versions of the guest. An upgrade between the first two is immediate, and any other one needs a scan and a drain.
pub static MODULES: LazyLock<[Bytes; 3]> = LazyLock::new(|| {
    let module = build_module(Node::Unsigned(8), 0);
    [[&module[..], b"\0\x02\x01v"].concat().into(), module, build_module(Node::Signed(8), 1)]
});

/// Returns a guest that stores `marker` as a value of `marker_type`.
fn build_module(marker_type: Node, marker: u8) -> Bytes {
    let field = StorageField { prefix: "type".into(), key_layout: KeyLayout::default(), node: 0 };
    let schema = Schema { storage_fields: vec![field], nodes: vec![marker_type], ..Schema::default() }.encode();
    let escape_bytes = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("\\{byte:02x}")));
    let text = include_str!("ledger.wat")
        .replace("TYPE_MARKER", &escape_bytes(&[marker]))
        .replace("PROVIDER_KEY", &escape_bytes(crate::anonymous_updates::get_provider_key()))
        .replace("SCHEMA_BYTES", &escape_bytes(&schema))
        .replace("SCHEMA_LENGTH", &schema.len().to_string());
    wat::parse_str(text).expect("the guest is valid").into()
}

pub fn compute_module_digest(version: usize) -> Digest {
    Digest::hash_parts(Domain::Module, &[&MODULES[version]])
}

pub fn build_call(service: &ServiceName, method: &str, argument: Vec<u8>) -> MethodCall {
    let method = method.parse().expect("the method name is valid");
    MethodCall { service: service.clone(), method, argument: argument.into() }
}

pub fn build_subscription(service: &ServiceName, start_index: Option<EventIndex>) -> Action {
    let authorization = build_call(service, AUTHORIZATION_METHOD, Vec::new());
    Action::Subscribe(SubscriptionRequest { authorization, start_index })
}

/// Identifies an invocation within a run.
pub type InvocationId = u32;
/// The index of a service in the scenario.
pub type ServiceIndex = usize;

/// How a caller starts an invocation. The values are those of the guest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Delivery {
    #[default]
    Awaited = 0,
    OneWay = 1,
    /// A timer of the caller's own service.
    Timer = 2,
    /// The last call of its caller, which ends with it after all other awaits.
    Tail = 3,
}

/// One planned invocation of `run`, and how its caller sends it.
#[derive(Clone, Debug, Default)]
pub struct Invocation {
    pub id: InvocationId,
    pub service: ServiceIndex,
    pub amount: i32,
    /// It traps after it has sent its calls, which discards all that it did.
    pub should_trap: bool,
    /// It emits each of its journal entries as an event.
    pub emits_events: bool,
    pub has_unknown_method: bool,
    /// A client sends it unsigned, as a gateway sends an HTTP request.
    pub is_anonymous: bool,
    pub delivery: Delivery,
    /// The delay of a timer. For a call, the start deadline relative to the time of the call, or 0 for none.
    pub delay_ms: u32,
    /// If not 0, it also waits this long at most for credit to its first callee, or sleeps if it has no calls.
    pub wait_ms: u16,
    pub padding_bytes: usize,
    pub calls: Vec<Invocation>,
}

pub fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

/// Returns the integers of `bytes`.
pub fn decode_words(bytes: &[u8]) -> Vec<u32> {
    bytes.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
}

impl Invocation {
    /// Returns whether its group may reject the invocation although its service exists.
    pub fn may_be_rejected(&self) -> bool {
        self.has_unknown_method || (self.delay_ms > 0 && self.delivery != Delivery::Timer)
    }

    pub fn get_tail_call(&self) -> Option<&Invocation> {
        self.calls.last().filter(|call| call.delivery == Delivery::Tail)
    }

    pub fn build_idempotency_key(&self) -> IdempotencyKey {
        self.id.to_string().parse().expect("a number is a valid key")
    }

    /// Returns the argument: id, amount, the options, the number of calls, the call records and the padding.
    pub fn encode_argument(&self, services: &[ServiceName]) -> Vec<u8> {
        let options = u32::from(self.should_trap) | u32::from(self.emits_events) << 8 | u32::from(self.wait_ms) << 16;
        let mut buffer = encode_words(&[self.id, self.amount as u32, options, self.calls.len() as u32]);
        for call in &self.calls {
            let (argument, name) = (call.encode_argument(services), services[call.service].as_str());
            let method_length = if call.has_unknown_method { "runx".len() } else { "run".len() };
            buffer.extend(encode_words(&[argument.len() as u32, name.len() as u32, method_length as u32]));
            buffer.extend(encode_words(&[call.delivery as u32, call.delay_ms]));
            buffer.extend(format!("{name:16}").bytes().chain(argument));
        }
        buffer.extend((0..self.padding_bytes).map(|index| (index as u32).wrapping_mul(self.id) as u8));
        buffer
    }
}

/// What a journal entry records about the invocation that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntryKind {
    /// It started, in the journal of its own service. Its caller journals the next two kinds, and the receiver of its
    /// outcome the others.
    Started,
    Accepted,
    Refused,
    Replied,
    Rejected,
    Failed,
    /// The caller resumed without a valid response.
    Invalid,
    /// An anonymous update ran again, and its service ignored it.
    Repeated,
}

/// One entry of a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub kind: EntryKind,
    pub id: InvocationId,
    /// For [`EntryKind::Replied`], the invocation that made the reply.
    pub replier: InvocationId,
    /// The balance after the entry.
    pub balance: i32,
}

/// Decodes consecutive entries.
pub fn decode_entries(bytes: &[u8]) -> Vec<Entry> {
    use EntryKind::*;
    let decode_entry = |&[kind, id, replier, balance]: &[u32; 4]| {
        let other_kind = if kind == 16 { Repeated } else { Invalid };
        let kind = *[Started, Accepted, Refused, Replied, Rejected, Failed].get(kind as usize).unwrap_or(&other_kind);
        Entry { kind, id, replier, balance: balance as i32 }
    };
    decode_words(bytes).as_chunks().0.iter().map(decode_entry).collect()
}

/// The size of the CBOR heads before the integers in a reply of `run` or `pay`.
pub const REPLY_HEAD_BYTES: usize = 2;

/// Returns the integers in a reply of `run`.
pub fn decode_reply_words(reply: &[u8]) -> Vec<u32> {
    decode_words(reply.get(REPLY_HEAD_BYTES..).unwrap_or_default())
}

/// Returns the entries that a service would journal for the tail calls within `reply`.
pub fn decode_tail_results(mut reply: &[u8]) -> Vec<Entry> {
    let mut entries = Vec::new();
    while let Some((prefix, result)) = reply.split_at_checked(REPLY_HEAD_BYTES + 12) {
        reply = result.strip_prefix(b"\xa1\x62Ok").unwrap_or_default();
        let (kind, replier) = match decode_reply_words(reply).first() {
            Some(replier) => (EntryKind::Replied, *replier),
            None if result.starts_with(b"\xa1\x63Err\xa1\x68Rejected") => (EntryKind::Rejected, 0),
            None if result.starts_with(b"\xa1\x63Err\xa1\x66Failed") => (EntryKind::Failed, 0),
            None => (EntryKind::Invalid, 0),
        };
        entries.push(Entry { kind, id: decode_reply_words(prefix)[2], replier, balance: 0 });
    }
    entries
}

/// Returns whether `reply` is that of `invocation`, which has started at `index`. Only the results of its tail calls may follow those.
pub fn is_reply_of(reply: &[u8], invocation: &Invocation, index: usize) -> bool {
    let results = decode_tail_results(reply);
    let mut tail_calls = std::iter::successors(invocation.get_tail_call(), |call| call.get_tail_call());
    let ends_with_error = results.last().is_some_and(|result| result.kind != EntryKind::Replied);
    decode_reply_words(reply).starts_with(&[invocation.id, index as u32])
        && (ends_with_error || reply.len() == REPLY_HEAD_BYTES + 8 + (REPLY_HEAD_BYTES + 16) * results.len())
        && results.iter().all(|result| {
            result.kind != EntryKind::Invalid && tail_calls.next().is_some_and(|call| call.id == result.id)
        })
}
