//! Tells all members of a group which files of the pinned checkpoint the backup still needs.

use std::time::Duration;

use futures_util::future::join_all;
use ssc_types::{BackupCommand, CheckpointId, MAX_RELEASE_DIGEST_COUNT};

use crate::ClusterAccess;
use crate::source::GroupSource;

/// The interval of the releases, which also renew the pin.
const RELEASE_INTERVAL: Duration = Duration::from_millis(250);

/// Extends the pin of the member at `pin_rotation` to all members, and sends them the released files of `source`. It never
/// returns, and no member delays another one.
pub(crate) async fn maintain_pins(
    source: &GroupSource<'_, impl ClusterAccess>,
    checkpoint: CheckpointId,
    pin_rotation: usize,
) {
    // No command is repeated, because a second one would apply to the pin of another backup. A member that misses one keeps
    // fewer or more files, within its budget.
    let maintain_pin = async |rotation| {
        let send_command =
            async |command| drop(source.cluster.run_command(source.get_replica(rotation), command).await);
        if rotation != pin_rotation {
            send_command(BackupCommand::PinFiles(checkpoint)).await;
        }
        let mut sent_count = 0;
        loop {
            if source.released_files.borrow().len() - sent_count < MAX_RELEASE_DIGEST_COUNT {
                source.cluster.sleep_until(source.cluster.get_time() + RELEASE_INTERVAL).await;
            }
            let digests = Vec::from_iter(
                source.released_files.borrow()[sent_count..].iter().take(MAX_RELEASE_DIGEST_COUNT).copied(),
            );
            sent_count += digests.len();
            send_command(BackupCommand::ReleaseFiles { checkpoint, digests }).await;
        }
    };
    join_all((pin_rotation..pin_rotation + source.member_count).map(maintain_pin)).await;
}
