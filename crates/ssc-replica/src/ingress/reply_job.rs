//! The job that proves and encodes the replies of a certified block.

use std::collections::BTreeMap;

use ssc_execution::ExecutedBlock;
use ssc_types::{Reply, ServerMessage, Signature, codec};

use crate::ingress::client_sink::{ClientFrame, ClientId};
use crate::ingress::waiters::build_messages;

pub(crate) struct ReplyJob {
    pub block: ExecutedBlock,
    pub signature: Signature,
    pub replies_by_client: BTreeMap<ClientId, Vec<Reply>>,
    /// Whether the clients are asked to prefer other members.
    pub is_standby: bool,
}

impl ReplyJob {
    /// A reply takes about a microsecond.
    pub fn compute_cost_us(&self) -> u64 {
        self.replies_by_client.values().map(|replies| replies.len() as u64).sum()
    }

    pub fn run(self) -> Vec<ClientFrame> {
        let mut frames = Vec::new();
        for (client, replies) in self.replies_by_client {
            let messages = build_messages(&self.block, self.signature, replies);
            let messages = messages.into_iter().chain(self.is_standby.then_some(ServerMessage::Standby));
            frames.extend(messages.map(|message| (client, codec::encode(&message))));
        }
        frames
    }
}
