//! A process that has closed its replica, and keeps reporting why.

use std::path::Path;
use std::time::SystemTime;

use ssc_transport::{Endpoint, Event, EventKind, Priority, Remote};
use ssc_types::{AdminError, ClientMessage, DeclineReason, ReplicaDetails, ReplicaStatus, ServerMessage, codec};

use crate::NodeError;
use crate::monitoring::DetailsRequests;
use crate::process::measure_process;
use crate::registry::RegistryFollower;

pub(crate) struct HaltedNode {
    pub endpoint: Endpoint,
    pub follower: RegistryFollower,
    /// The requests of the monitoring server, if there is one.
    pub details_requests: Option<DetailsRequests>,
    /// The last status of the replica, with the phase that names the cause.
    pub status: ReplicaStatus,
}

impl HaltedNode {
    /// Reports the status, and refuses peers and requests, until `is_finished` returns true. Fails once the member has left its group.
    pub(crate) fn serve_until(
        &mut self,
        data_path: &Path,
        mut is_finished: impl FnMut() -> bool,
    ) -> Result<(), NodeError> {
        let Self { endpoint, follower, details_requests, status } = self;
        (status.connected_peers, status.sync) = (Vec::new(), None);
        while follower.follow_without_replica(endpoint).map(|()| !is_finished())? {
            endpoint.wait(None).map_err(|cause| NodeError::from_system("poll the sockets", cause))?;
            status.time = SystemTime::now().into();
            while let Some(Event { connection, remote, kind }) = endpoint.poll_event() {
                match (remote, kind) {
                    (Remote::Client, EventKind::Message(message)) => match answer_client(&message, status) {
                        Some(answer) => endpoint.send(connection, codec::encode(&answer), Priority::High),
                        None => endpoint.close(connection),
                    },
                    (Remote::Client, _) => {}
                    (Remote::Replica(_), _) => endpoint.close(connection),
                }
            }
            while let Some(responder) = details_requests.as_mut().and_then(|requests| requests.try_recv().ok()) {
                let _ = responder.send(ReplicaDetails { process: measure_process(data_path), ..status.clone().into() });
            }
            endpoint.flush();
        }
        Ok(())
    }
}

fn answer_client(message: &[u8], status: &ReplicaStatus) -> Option<ServerMessage> {
    Some(match codec::decode(message).ok()? {
        ClientMessage::Submit { tag, .. } => ServerMessage::Declined { tag, reason: DeclineReason::Unavailable },
        ClientMessage::GetStatus => ServerMessage::Status(Box::new(status.clone())),
        ClientMessage::Admin(_) | ClientMessage::Backup(_) | ClientMessage::GetVotedHeight => {
            ServerMessage::Admin(Err(AdminError::Failed(format!("it has halted in phase {}", status.phase))))
        }
    })
}
