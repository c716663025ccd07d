//! Client connections, and the messages for them.

use ssc_types::{Bytes, ServerMessage, codec};

/// Identifies a client connection. The driver never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// An encoded [`ServerMessage`] and its recipient.
pub(crate) type ClientFrame = (ClientId, Bytes);

/// Queues messages for clients.
pub(crate) trait ClientSink {
    fn send_frame(&mut self, frame: ClientFrame);

    fn send_client(&mut self, client: ClientId, message: &ServerMessage) {
        self.send_frame((client, codec::encode(message)));
    }

    fn send_clients(&mut self, clients: impl Iterator<Item = ClientId>, message: &ServerMessage) {
        let message = codec::encode(message);
        clients.for_each(|client| self.send_frame((client, message.clone())));
    }
}
