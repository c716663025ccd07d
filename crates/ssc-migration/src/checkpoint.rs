//! Writes the version 2 files of a member: the checkpoint of the migration block, and an empty log.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use ssc_consensus::{BlockId, Rank};
use ssc_execution::Executor;
use ssc_replica::{MemberKeys, Replica, ReplicaConfig};
use ssc_store::{OsFileSystem, StateTree, TreeSettings};
use ssc_types::{CheckpointId, Digest, Handover, Header, StateWrite, codec};

use crate::conversions::{convert_state, put_entry};
use crate::member::LocalMember;
use crate::old_binary::TracedBlock;
use crate::version1::read_levels;

/// The directory at `path` has the files of the checkpoint that the last of `blocks` names, and `blocks` follow it.
pub fn write_files(
    member: &LocalMember,
    path: &Path,
    blocks: Vec<TracedBlock>,
    migration_block: BlockId,
) -> Result<CheckpointId> {
    let BlockId { rank: Rank { view, height }, digest: block_digest } = migration_block;
    let (file_system, registry) = (Arc::new(OsFileSystem::open(path)?), member.genesis.clone());
    let parent = blocks.last().map(|block| block.header.clone()).unwrap_or_default();
    let levels = read_levels(file_system.clone(), parent.checkpoint)?;
    let mut tree = StateTree::begin_migration(file_system.clone(), &registry.limits, &levels, &parent)?;
    for write in blocks.into_iter().flat_map(|block| block.writes) {
        match write.value {
            Some(value) => put_entry(&mut tree, &write.key, value, write.expiry),
            None => tree.delete(&write.key),
        }
        tree.flush_migration_writes()?;
    }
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
            // If no member holds the certificate of this handover, version 2 certifies it.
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
        &ReplicaConfig { registry: registry.into(), id: member.id, keys, settings: Default::default() },
    )?;
    Ok(checkpoint)
}
