//! The wait of a process whose disk is full.
//!
//! After a failed `fdatasync` only a recovery from the files knows what is durable. So every write that fails for lack of
//! space closes the replica, and the process opens it again as after a crash. Opening needs no space and frees some.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ssc_types::{Registry, ReplicaId, ReplicaPhase, ReplicaStatus, Timestamp};

use crate::NodeError;
use crate::halt::HaltedNode;
use crate::process::measure_disk;

/// A replica does not join its group with less available space.
const MIN_AVAILABLE_BYTES: u64 = 1 << 20;
/// An increase of the available space by this much ends the wait early.
const MIN_FREED_BYTES: u64 = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A quota does not show in the available space, so the replica is also opened after a delay that doubles in this range.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Returns `None` for a file system that reports no size.
fn measure_available_bytes(data_path: &Path) -> Option<u64> {
    let [total_bytes, available_bytes] = measure_disk(data_path);
    (total_bytes > 0).then_some(available_bytes)
}

pub(crate) fn check_available_space(data_path: &Path) -> Result<(), NodeError> {
    match measure_available_bytes(data_path) {
        Some(bytes @ ..MIN_AVAILABLE_BYTES) => {
            Err(NodeError::DiskFull(format!("only {bytes} bytes are available in {}", data_path.display())))
        }
        _ => Ok(()),
    }
}

/// Returns the status of replica `id` if its disk is too full to open it.
pub(crate) fn build_unopened_status(id: ReplicaId, registry: &Registry) -> ReplicaStatus {
    ReplicaStatus {
        replica: id,
        phase: ReplicaPhase::DiskFull,
        epoch: registry.get_scope(id.group).epoch,
        member_count: registry.groups[id.group.to_index()].members.len() as u8,
        awaited_members: Vec::new(),
        view: 0,
        leader: 0,
        height: 0,
        block_time: Timestamp::default(),
        time: Timestamp::default(),
        checkpoint_height: 0,
        connected_peers: Vec::new(),
        state_bytes: 0,
        sync: None,
        broken_streams: Vec::new(),
        clock: Default::default(),
        registry_version: registry.version,
        protocol_version: ssc_replica::get_build_version(),
    }
}

#[derive(Default)]
pub(crate) struct SpaceWaiter {
    /// The delay of the previous wait, and its end.
    previous_wait: Option<(Duration, Instant)>,
}

impl SpaceWaiter {
    /// Serves `node` until the replica should be opened again or `is_stopping` is set.
    pub(crate) fn wait_for_space(
        &mut self,
        node: &mut HaltedNode,
        data_path: &Path,
        is_stopping: &AtomicBool,
    ) -> Result<(), NodeError> {
        let recent_wait = self.previous_wait.filter(|(_, end_time)| end_time.elapsed() < MAX_RETRY_DELAY);
        let delay = recent_wait.map_or(MIN_RETRY_DELAY, |(delay, _)| MAX_RETRY_DELAY.min(2 * delay));
        let (start_time, initial_bytes) = (Instant::now(), measure_available_bytes(data_path).unwrap_or(0));
        let mut poll_time = start_time;
        node.serve_until(data_path, || {
            let has_more_space = poll_time.elapsed() >= POLL_INTERVAL && {
                poll_time = Instant::now();
                measure_available_bytes(data_path) >= Some(initial_bytes.saturating_add(MIN_FREED_BYTES))
            };
            has_more_space || start_time.elapsed() >= delay || is_stopping.load(Ordering::Relaxed)
        })?;
        self.previous_wait = Some((delay, Instant::now()));
        Ok(())
    }
}
