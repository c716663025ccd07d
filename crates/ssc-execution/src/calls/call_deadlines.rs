//! The start deadlines of the calls that a move holds outside a queue.
//!
//! **Invariant:** each entry belongs to a stored call, and is removed together with it.

use std::collections::BTreeSet;

use ssc_store::StateTree;
use ssc_types::{StateError, StateWrite, Timestamp};

use crate::scheduler::task::QueuedCall;
use crate::state::keys::{Key, Table, join_key, read_key_number, scan_records};

/// The keys of [`Table::CallDeadline`].
#[derive(Debug)]
pub struct CallDeadlines(BTreeSet<Key>);

fn build_entry_key(deadline: Timestamp, call_key: &[u8]) -> Key {
    join_key(&Table::CallDeadline.build_key(&[deadline.0]), call_key)
}

fn parse_entry_key(key: &[u8]) -> (Timestamp, &[u8]) {
    (Timestamp(read_key_number(key, 0)), &key[1 + size_of::<u64>()..])
}

impl CallDeadlines {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let mut keys = BTreeSet::new();
        scan_records(tree, &Table::CallDeadline.build_key(&[]), &Table::CallDeadline.get_end_key(), |key, _| {
            keys.insert(Key::from_slice(key));
            Ok(true)
        })?;
        Ok(Self(keys))
    }

    /// Returns the earliest deadline and the key of its call.
    pub fn get_first_entry(&self) -> Option<(Timestamp, &[u8])> {
        self.0.first().map(|key| parse_entry_key(key))
    }

    /// Adds the entry of `call`, which is stored at `call_key`, if it has a deadline.
    pub fn insert_entry(&mut self, tree: &mut StateTree, call_key: &[u8], call: &QueuedCall) {
        if let Some(deadline) = call.payload.start_deadline {
            let key = build_entry_key(deadline, call_key);
            tree.put_record(&key, &(), false);
            self.0.insert(key);
        }
    }

    /// Deletes `call`, which is stored at `call_key`, and its entry.
    pub fn delete_call(&mut self, tree: &mut StateTree, call_key: &[u8], call: &QueuedCall) {
        tree.delete(call_key);
        if let Some(deadline) = call.payload.start_deadline
            && let Some(key) = self.0.take(&build_entry_key(deadline, call_key))
        {
            tree.delete(&key);
        }
    }
}
