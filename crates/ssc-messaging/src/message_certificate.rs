//! The proof of one stream message for a third party, which has no state of the stream.

use serde::{Deserialize, Serialize};
use ssc_crypto::verify_signature;
use ssc_types::{GroupId, Registry};

use crate::accumulator::{Frontier, hash_message, iter_subtrees};
use crate::message_list::append_message;
use crate::{MessageList, Slice, StreamIndex};

/// A slice with one message, and the frontier of the messages before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageCertificate {
    slice: Slice,
    frontier: Frontier,
}

impl MessageCertificate {
    /// Extracts the message at `index` from `slice`, whose messages from the end of `frontier` on are verified and include it.
    pub(crate) fn from_slice(slice: &Slice, mut frontier: Frontier, index: StreamIndex) -> Self {
        let mut messages = slice.messages.iter().skip((frontier.get_end_index() - slice.start_index) as usize);
        for message in messages.by_ref().take((index - frontier.get_end_index()) as usize) {
            frontier.push_message(message, |_| {});
        }
        let mut encoding = Vec::new();
        append_message(&mut encoding, messages.next().expect("the slice has the message at `index`"));

        // Each subtree of the new range proof consists of later messages and of subtrees of the old one.
        let (stop_index, end_index) = (slice.start_index + slice.messages.iter().count() as u64, slice.head.end_index);
        let omitted_nodes = iter_subtrees(stop_index, end_index).zip(&slice.range_proof);
        let mut nodes = messages
            .map(|message| (0, hash_message(message)))
            .chain(omitted_nodes.map(|(subtree, root)| (subtree.level, *root)));
        let range_proof = iter_subtrees(index + 1, end_index).map(|subtree| {
            let mut tree = Frontier::default();
            while tree.get_end_index() < 1 << subtree.level {
                let (level, root) = nodes.next().expect("a verified slice covers the stream up to its head");
                tree.push_subtree(level, root, |_| {});
            }
            tree.get_root(subtree.level)
        });
        let (messages, range_proof) = (MessageList::new(encoding), range_proof.collect());
        Self { slice: Slice { start_index: index, messages, range_proof, ..slice.clone() }, frontier }
    }

    /// Returns the message without verifying it.
    pub fn get_unverified_message(&self) -> Option<&[u8]> {
        self.slice.messages.iter().next()
    }

    /// Returns the message if `source` has certified it, to any group, with the key and the epoch that `registry` lists.
    pub fn verify_message(&self, registry: &Registry, source: GroupId) -> Option<&[u8]> {
        let Self { slice, frontier } = self;
        let destination = slice.head.destination;
        let is_valid = slice.source == source
            && slice.check_addressing(registry, destination).is_ok()
            && frontier.is_well_formed()
            && frontier.get_end_index() == slice.start_index
            && matches!(slice.verify_new_messages(frontier), Ok(Some(_)))
            && verify_signature(&slice.get_signed_statement(registry.cluster, destination).ok()?);
        self.get_unverified_message().filter(|_| is_valid)
    }
}
