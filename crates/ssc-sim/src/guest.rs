//! The arguments and the journal of `ledger.wat`. All integers are little-endian and 32 bits wide.
//!
//! The argument of `run` is a tree of invocations. Each one credits its amount, sends its calls in order and debits
//! their amounts, awaits all of them, and refunds those that did not reply. It journals each of these steps.

use std::sync::LazyLock;

use ssc_types::{Bytes, ServiceName};

/// The compiled guest.
pub static MODULE: LazyLock<Bytes> =
    LazyLock::new(|| wat::parse_str(include_str!("ledger.wat")).expect("the guest is valid").into());

/// Identifies an invocation within a run.
pub type InvocationId = u32;
/// The index of a service in the scenario.
pub type ServiceIndex = usize;

/// One planned invocation of `run`, and how its caller sends it.
#[derive(Clone, Debug, Default)]
pub struct Invocation {
    pub id: InvocationId,
    pub service: ServiceIndex,
    pub amount: i32,
    /// It traps after it has sent its calls, which discards all that it did.
    pub should_trap: bool,
    pub has_unknown_method: bool,
    pub is_one_way: bool,
    /// The start deadline, relative to the time of the call. 0 means none.
    pub start_timeout_ms: u32,
    pub padding_bytes: usize,
    pub calls: Vec<Invocation>,
}

fn append_words(buffer: &mut Vec<u8>, words: &[u32]) {
    buffer.extend(words.iter().flat_map(|word| word.to_le_bytes()));
}

/// Returns the integers of `bytes`.
pub fn decode_words(bytes: &[u8]) -> Vec<u32> {
    bytes.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
}

impl Invocation {
    /// Returns the argument: id, amount, should_trap, the number of calls, the call records and the padding.
    pub fn encode_argument(&self, services: &[ServiceName]) -> Vec<u8> {
        let mut buffer = Vec::new();
        append_words(&mut buffer, &[self.id, self.amount as u32, self.should_trap.into(), self.calls.len() as u32]);
        for call in &self.calls {
            let (argument, name) = (call.encode_argument(services), services[call.service].as_str());
            let method_length = if call.has_unknown_method { "runx".len() } else { "run".len() };
            append_words(&mut buffer, &[argument.len() as u32, name.len() as u32, method_length as u32]);
            append_words(&mut buffer, &[call.is_one_way.into(), call.start_timeout_ms]);
            buffer.extend(format!("{name:16}").bytes().chain(argument));
        }
        buffer.extend((0..self.padding_bytes).map(|index| (index as u32).wrapping_mul(self.id) as u8));
        buffer
    }
}

/// What a journal entry records about the invocation that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntryKind {
    /// It started, in the journal of its own service. All other kinds are in the journal of its caller.
    Started,
    Accepted,
    Refused,
    Replied,
    Rejected,
    Failed,
    /// The caller resumed without a valid response.
    Invalid,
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
        let kind =
            [Started, Accepted, Refused, Replied, Rejected, Failed].get(kind as usize).copied().unwrap_or(Invalid);
        Entry { kind, id, replier, balance: balance as i32 }
    };
    decode_words(bytes).as_chunks().0.iter().map(decode_entry).collect()
}
