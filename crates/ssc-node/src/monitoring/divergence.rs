//! The halt of a replica that computed another header than its group certified.
//!
//! A process that exited would be restarted and could exit again between any two scrapes, or run on as if nothing had
//! happened. So the process stays, without a replica, and reports the divergence until an operator deletes its record.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use ssc_replica::ReplicaError;

use crate::NodeError;
use crate::halt::HaltedNode;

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

/// Reports the divergence until `is_stopping` is set, or until the member is replaced.
pub(crate) fn serve_diverged(
    mut node: HaltedNode,
    data_path: &Path,
    is_stopping: &AtomicBool,
) -> Result<(), NodeError> {
    let path = data_path.join(RECORD_FILE);
    tracing::error!("the replica has diverged, and stays halted while {} exists", path.display());
    node.serve_until(data_path, || is_stopping.load(Ordering::Relaxed))
}
