//! Consecutive messages in one buffer, so that storing, sending and decoding them allocates nothing per message.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, MAX_PAYLOAD_BYTES, codec};

use crate::StreamIndex;
use crate::accumulator::HashedRange;

/// The maximum size of one message: a payload and its envelope.
pub const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + 16 * 1024;

/// Messages, each preceded by its length as a varint. Iteration ends at the first malformed message.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MessageList {
    #[serde(deserialize_with = "codec::deserialize_shared")]
    encoding: Bytes,
    /// The first result of [`Self::hash_range`]. It cannot become stale, because `encoding` never changes.
    #[serde(skip)]
    hashed_range: OnceLock<Arc<HashedRange>>,
}

impl PartialEq for MessageList {
    fn eq(&self, other: &Self) -> bool {
        self.encoding == other.encoding
    }
}

impl MessageList {
    /// Wraps `encoding`, which may be malformed.
    pub fn new(encoding: impl Into<Bytes>) -> Self {
        Self { encoding: encoding.into(), hashed_range: OnceLock::new() }
    }

    /// Returns the messages with their length prefixes.
    pub fn get_encoding(&self) -> &Bytes {
        &self.encoding
    }

    pub(crate) fn into_encoding(self) -> Bytes {
        self.encoding
    }

    /// Iterates over the messages without consuming them.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut remainder = &self.encoding[..];
        std::iter::from_fn(move || take_message(&mut remainder))
    }

    /// Returns the number of messages, or `None` if the list is malformed.
    pub fn count_messages(&self) -> Option<u64> {
        let mut remainder = &self.encoding[..];
        let message_count = std::iter::from_fn(|| take_message(&mut remainder)).count();
        remainder.is_empty().then_some(message_count as u64)
    }

    /// Returns the list without its first `message_count` messages.
    pub(crate) fn skip_messages(&self, message_count: u64) -> Self {
        if message_count == 0 {
            return self.clone();
        }
        let mut remainder = &self.encoding[..];
        let _ = (0..message_count).try_for_each(|_| take_message(&mut remainder).map(drop));
        Self::new(self.encoding.slice_ref(remainder))
    }

    /// Hashes the messages as those of a stream from `start_index` on. The index after the last one must not overflow.
    /// A repeated call with the first `start_index` hashes nothing, also on a later clone.
    pub(crate) fn hash_range(&self, start_index: StreamIndex) -> Arc<HashedRange> {
        let hash_messages = || Arc::new(HashedRange::new(start_index, self.iter()));
        let cached = self.hashed_range.get_or_init(hash_messages);
        if cached.get_start_index() == start_index { cached.clone() } else { hash_messages() }
    }
}

impl IntoIterator for MessageList {
    type Item = Bytes;
    type IntoIter = MessageIterator;

    fn into_iter(self) -> MessageIterator {
        MessageIterator { buffer: self.encoding, offset: 0 }
    }
}

/// Yields the messages of a [`MessageList`], which share its buffer.
#[derive(Clone, Debug)]
pub struct MessageIterator {
    buffer: Bytes,
    offset: usize,
}

impl Iterator for MessageIterator {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        let mut remainder = &self.buffer[self.offset..];
        let message = take_message(&mut remainder)?;
        self.offset = self.buffer.len() - remainder.len();
        Some(self.buffer.slice_ref(message))
    }
}

/// Appends `message` to the encoded list in `buffer`.
pub(crate) fn append_message(buffer: &mut Vec<u8>, message: &[u8]) {
    codec::encode_into(&message.len(), buffer);
    buffer.extend_from_slice(message);
}

/// Removes the first message from the encoded list `remainder`, which stays unchanged if it is empty or malformed.
pub(crate) fn take_message<'a>(remainder: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (message, rest) = postcard::take_from_bytes(remainder).ok()?;
    *remainder = rest;
    Some(message)
}
