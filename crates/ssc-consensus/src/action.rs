//! The effects that consensus asks the replica to perform.

use std::sync::Arc;

use ssc_types::{Certificate, MemberIndex};

use crate::{Block, Message, SafetyRecord};

/// The recipients of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// One member. A message to the own member comes back through [`crate::Consensus::handle_message`].
    Member(MemberIndex),
    /// All members but the own.
    AllPeers,
}

/// An effect. The replica performs actions in the order in which it polls them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sends a message. A message to a disconnected peer is dropped.
    Send {
        /// The recipients.
        to: Recipient,
        /// The message.
        message: Message,
        /// If set, the message is held until everything that was stored or persisted so far is durable.
        after_persist: bool,
    },
    /// Appends the safety record to the log that holds the stored blocks.
    Persist(SafetyRecord),
    /// Fetches and verifies the data that the payload names, appends it and the block to the log, and then calls
    /// [`crate::Consensus::handle_payload_stored`] or [`crate::Consensus::handle_payload_invalid`]. It need not
    /// finish, and is issued again if a later view needs it. A stored block must be kept until a block of equal or higher rank is committed.
    StorePayload(Arc<Block>),
    /// Executes these stored blocks, which continue the newest committed block, on an overlay. The replica skips
    /// those that it has executed, rolls back on a fork, and calls [`crate::Consensus::handle_executed`] once per
    /// block, also for one that it has executed ahead of this action.
    Execute(Vec<Arc<Block>>),
    /// These blocks are final. They continue the previous commit, and their payloads may still be missing.
    Commit {
        /// The blocks, by increasing height.
        blocks: Vec<Arc<Block>>,
        /// The certificate of the last block. The replica stops if it computes a different header (C4). It is `None`
        /// for a handover block that only the certificate of a descendant proves.
        certificate: Option<Certificate>,
    },
    /// This verified certificate has a handover. The replica stores it and calls [`crate::Consensus::reconfigure`].
    EndEpoch(Certificate),
}
