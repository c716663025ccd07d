//! The latest entries of a feed, room or payments service.

use ssc_sdk::schema::{DescribeField, Schema};
use ssc_sdk::storage::Field;
use ssc_sdk::{Bytes, Cell, Map, PublicKey, SharedBytes, Value};

use crate::Head;

/// The number of entries that [`Timeline::get_latest`] returns.
const LATEST_ENTRY_COUNT: u64 = 10;
/// The number of bytes of each text that [`Timeline::get_latest`] returns.
pub const PREVIEW_BYTES: usize = 64;
/// A longer text is stored apart from its entry, so that listing entries stays cheap.
const MAX_INLINE_TEXT_BYTES: usize = 1024;

/// A message, a post or a payment record. It is encoded as an array, because it is the most frequent value.
#[derive(Clone, Debug, Value)]
#[value(array)]
pub struct Entry {
    pub sequence: u64,
    /// Chosen by the author.
    pub id: u64,
    pub author: PublicKey,
    /// The index of the feed that delivered this post, and its sequence number there.
    pub origin: Option<(u32, u64)>,
    /// The length of the whole text.
    pub text_bytes: u32,
    /// The text, or its start if it is shorter than `text_bytes`.
    pub text: SharedBytes,
}

impl Entry {
    /// Returns an entry that has no sequence number yet.
    pub fn new(id: u64, author: PublicKey, text: Bytes) -> Self {
        Self { sequence: 0, id, author, origin: None, text_bytes: text.len() as u32, text: text.into() }
    }
}

#[derive(Default, Value)]
#[value(array)]
struct State {
    head: Head,
    capacity: u32,
}

impl State {
    fn get_slot(&self, sequence: u64) -> u32 {
        (sequence % u64::from(self.capacity)) as u32
    }
}

/// A ring buffer: a new entry overwrites the oldest one, so the state of a service is bounded.
pub struct Timeline {
    state: Cell<State>,
    entries: Map<u32, Entry>,
    long_texts: Map<u32, SharedBytes>,
}

/// A service has at most one timeline, so the keys do not depend on the name of its field.
impl Field for Timeline {
    fn open(_: &'static str) -> Self {
        Self { state: Cell::open("head\0"), entries: Map::open("entry\0"), long_texts: Map::open("text\0") }
    }
}

impl DescribeField for Timeline {
    fn describe_field(&self, schema: &mut Schema) {
        self.state.describe_field(schema);
        self.entries.describe_field(schema);
        self.long_texts.describe_field(schema);
    }
}

impl Timeline {
    /// Creates an empty timeline that keeps the latest `capacity` entries.
    pub fn initialize(&mut self, capacity: u32) {
        assert!(u64::from(capacity) >= LATEST_ENTRY_COUNT, "capacity must be at least 10");
        self.state.overwrite(&State { head: Head::default(), capacity });
    }

    /// Stores `entry`, leaves it as it is stored, and returns its sequence number.
    pub fn append_entry(&mut self, entry: &mut Entry) -> u64 {
        let mut state = self.state.get().unwrap_or_default();
        self.write_entry(&mut state, entry);
        self.state.overwrite(&state);
        entry.sequence
    }

    /// Appends an entry of `author` for each ID and text.
    pub fn import_entries(&mut self, author: PublicKey, entries: Vec<(u64, Bytes)>) {
        let mut state = self.state.get().unwrap_or_default();
        for (id, text) in entries {
            self.write_entry(&mut state, &mut Entry::new(id, author, text));
        }
        self.state.overwrite(&state);
    }

    fn write_entry(&mut self, state: &mut State, entry: &mut Entry) {
        entry.sequence = state.head.add_update(entry.id);
        let slot = state.get_slot(entry.sequence);
        if entry.text.len() > MAX_INLINE_TEXT_BYTES {
            self.long_texts.overwrite(&slot, &entry.text);
            entry.text = entry.text[..PREVIEW_BYTES].into();
        }
        self.entries.overwrite(&slot, entry);
    }

    pub fn get_head(&self) -> Head {
        self.state.get().unwrap_or_default().head
    }

    /// Returns the latest sequence number and the latest entries, oldest first, with the start of each text.
    pub fn get_latest(&self) -> (u64, Vec<Entry>) {
        let state = self.state.get().unwrap_or_default();
        let count = state.head.sequence.min(LATEST_ENTRY_COUNT) as u32;
        let first_slot = state.get_slot(state.head.sequence + 1 - u64::from(count));
        let wrapped_count = count.saturating_sub(state.capacity - first_slot);
        let mut entries = Vec::with_capacity(count as usize);
        for (start, count) in [(first_slot, count - wrapped_count), (0, wrapped_count)] {
            if count == 0 {
                break;
            }
            for (_, mut entry) in self.entries.iter_range(start..start + count).with_limit(count) {
                entry.text.truncate(PREVIEW_BYTES);
                entries.push(entry);
            }
        }
        (state.head.sequence, entries)
    }

    /// Returns the entry `sequence` unless it is overwritten, with all of the text that this service has.
    pub fn get_entry(&self, sequence: u64) -> Option<Entry> {
        let slot = self.state.get()?.get_slot(sequence);
        let mut entry = self.entries.get(&slot).filter(|entry| entry.sequence == sequence)?;
        // A slot keeps a long text until the next one replaces it. A delivered post leaves its long text at the origin.
        if entry.text.len() < entry.text_bytes as usize && entry.origin.is_none() {
            entry.text = self.long_texts.get(&slot)?;
        }
        Some(entry)
    }
}
