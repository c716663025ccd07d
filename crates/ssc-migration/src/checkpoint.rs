//! Writes the new files of a member: the checkpoint of the migration block, and an empty log.

use std::sync::Arc;

use anyhow::{Context, Result};
use ssc_consensus::{BlockId, Rank};
use ssc_execution::Executor;
use ssc_replica::{MemberKeys, Replica, ReplicaConfig};
use ssc_store::{OsFileSystem, StateTree, TreeSettings};
use ssc_types::{CheckpointId, Digest, Handover, Header, Limits, StateWrite, Timestamp, codec};

use crate::conversions::convert_state;
use crate::member::LocalMember;
use crate::old_binary::TracedBlock;
use crate::tables::put_entry;
use crate::version3::files::read_checkpoint;

/// The record that starts with the wall time, the block time, the timer time and the served time.
const CLOCK_KEY: &[u8] = &[0x71];

/// Returns the time against which entries expire after `block`, unless that has not changed it.
fn find_tree_time(block: &TracedBlock) -> Result<Option<Timestamp>> {
    let clock = block.writes.iter().rfind(|write| write.key == CLOCK_KEY).and_then(|write| write.value.as_deref());
    let times = clock.map(postcard::take_from_bytes::<[Timestamp; 4]>).transpose()?;
    Ok(times.map(|([.., served_time], _)| served_time))
}

/// Returns the last state and header of the old version. `file_system` has the checkpoint `base`, and `blocks` follow it.
pub fn open_old_state(
    file_system: Arc<OsFileSystem>,
    limits: &Limits,
    base: CheckpointId,
    blocks: Vec<TracedBlock>,
) -> Result<(StateTree, Header)> {
    let base = read_checkpoint(file_system.clone(), base)?;
    let (parent, mut time) = (blocks.last().map_or(base.header, |block| block.header.clone()), base.tree_time);
    for block in &blocks {
        time = time.max(find_tree_time(block)?.unwrap_or(time));
    }
    let mut tree = StateTree::begin_migration(file_system, limits, base.encoded_levels.as_deref(), &parent, time)?;
    for write in blocks.into_iter().flat_map(|block| block.writes) {
        match write.value {
            Some(value) => put_entry(&mut tree, &write.key, value, write.expiry),
            None => tree.delete(&write.key),
        }
        tree.flush_migration_writes()?;
    }
    Ok((tree, parent))
}

/// Converts the result of [`open_old_state`], and completes the data directory in `file_system`.
pub fn write_files(
    member: &LocalMember,
    file_system: Arc<OsFileSystem>,
    mut tree: StateTree,
    parent: Header,
    migration_block: BlockId,
) -> Result<CheckpointId> {
    let BlockId { rank: Rank { view, height }, digest: block_digest } = migration_block;
    let registry = member.genesis.clone();
    convert_state(&mut tree, &registry)?;
    let checkpoint = tree.finish_migration(|summary| {
        codec::encode(&Header {
            view,
            height,
            block_digest,
            parent_header_digest: parent.compute_digest(),
            state_digest: summary.state_digest,
            checkpoint: summary.checkpoint,
            reply_root: Digest::default(),
            // If no member holds the certificate of this handover, the new version certifies it.
            handover: parent.handover.clone().map(|handover| Handover { height, view, block_digest, ..handover }),
            ..parent
        })
    })?;

    let tree = StateTree::open(file_system.clone(), TreeSettings::default(), &registry.limits)?;
    Executor::open(registry.clone(), member.id.group, tree).context("the converted state does not open")?;
    // The initial safety record says that the member has signed nothing since the block from which consensus starts.
    let keys = MemberKeys::from_identity(member.identity.clone());
    Replica::initialize(
        file_system,
        &ReplicaConfig {
            registry,
            id: member.id,
            protocol_version: ssc_types::PROTOCOL_VERSION,
            keys,
            settings: Default::default(),
        },
    )?;
    Ok(checkpoint)
}
