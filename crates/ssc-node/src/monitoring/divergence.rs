//! The halt of a replica that computed another header than its group certified.
//!
//! A process that exited would be restarted and could exit again between any two scrapes, or run on as if nothing had
//! happened. So the process stays, without a replica, and reports the divergence until an operator deletes its record.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use ssc_replica::ReplicaError;
use ssc_transport::{Endpoint, Event, EventKind, Priority, Remote};
use ssc_types::{
    AdminError, ClientMessage, DeclineReason, ReplicaDetails, ReplicaPhase, ReplicaStatus, ServerMessage, codec,
};

use super::DetailsRequests;
use crate::NodeError;
use crate::process::measure_process;

const RECORD_FILE: &str = "diverged";

pub(crate) fn has_diverged(data_path: &Path) -> bool {
    data_path.join(RECORD_FILE).exists()
}

pub(crate) fn record_divergence(data_path: &Path, error: &ReplicaError) {
    tracing::error!("{error}");
    if let Err(error) = ssc_client::replace_file(&data_path.join(RECORD_FILE), format!("{error}\n").as_bytes()) {
        tracing::error!("cannot record the divergence: {error}");
    }
}

/// Reports the phase `Diverged`, and refuses peers and requests, until `is_stopping` is set.
pub(crate) fn serve_halted(
    mut endpoint: Endpoint,
    mut requests: Option<DetailsRequests>,
    last_status: ReplicaStatus,
    data_path: &Path,
    is_stopping: &AtomicBool,
) -> Result<(), NodeError> {
    let path = data_path.join(RECORD_FILE);
    tracing::error!("the replica has diverged, and stays halted while {} exists", path.display());
    let mut status =
        ReplicaStatus { phase: ReplicaPhase::Diverged, connected_peers: Vec::new(), sync: None, ..last_status };
    while !is_stopping.load(Ordering::Relaxed) {
        endpoint.wait(None).map_err(|cause| NodeError::from_system("poll the sockets", cause))?;
        status.time = SystemTime::now().into();
        while let Some(Event { connection, remote, kind }) = endpoint.poll_event() {
            match (remote, kind) {
                (Remote::Client, EventKind::Message(message)) => match answer_client(&message, &status) {
                    Some(answer) => endpoint.send(connection, codec::encode(&answer), Priority::High),
                    None => endpoint.close(connection),
                },
                (Remote::Client, _) => {}
                (Remote::Replica(_), _) => endpoint.close(connection),
            }
        }
        while let Some(responder) = requests.as_mut().and_then(|requests| requests.try_recv().ok()) {
            let _ = responder.send(ReplicaDetails { process: measure_process(data_path), ..status.clone().into() });
        }
        endpoint.flush();
    }
    Ok(())
}

fn answer_client(message: &[u8], status: &ReplicaStatus) -> Option<ServerMessage> {
    match codec::decode(message).ok()? {
        ClientMessage::Submit { tag, .. } => Some(ServerMessage::Declined { tag, reason: DeclineReason::Unavailable }),
        ClientMessage::GetStatus => Some(ServerMessage::Status(Box::new(status.clone()))),
        ClientMessage::Admin(_) => Some(ServerMessage::Admin(Err(AdminError::Failed("it has diverged".into())))),
    }
}
