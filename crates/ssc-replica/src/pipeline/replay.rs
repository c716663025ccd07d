//! Executes the certified blocks of a data directory again, without keys, peers or clocks.

use std::sync::Arc;

use ssc_crypto::Genesis;
use ssc_execution::{ExecutionError, Executor, KeyOwner, find_key_owner};
use ssc_store::{FileSystem, LogSettings, RecordedWrite, StateTree, TreeSettings};
use ssc_types::{GroupId, Header, Height, ReplicaId};

use crate::error::ReplicaError;
use crate::log::block_log::BlockLog;

/// The result of one block of a [`LogReplay`].
pub struct ReplayedBlock {
    /// The header that this build computes.
    pub header: Header,
    /// The header that the group certified, unless only the certificate of a descendant covers the block.
    pub certified_header: Option<Header>,
    /// The writes, in order.
    pub writes: Vec<RecordedWrite>,
}

/// The execution of a log from its checkpoint.
pub struct LogReplay {
    registry: Genesis,
    group: GroupId,
    log: BlockLog,
    executor: Executor,
    highest_certified_height: Height,
}

impl LogReplay {
    /// Opens the data directory of `replica`. It writes to `file_system`, which should therefore be a copy.
    /// `upgrade` is the header with which its group has handed over to the version of this build.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        registry: Genesis,
        replica: ReplicaId,
        upgrade: Option<&ssc_types::Header>,
    ) -> Result<Self, ReplicaError> {
        let mut tree = StateTree::open(file_system.clone(), TreeSettings::default(), &registry.limits)?;
        if let Some(error) = tree.get_open_error() {
            return Err(ReplicaError::DamagedCheckpoint(error.to_string()));
        }
        tree.record_writes();
        let executor =
            Executor::open_after_upgrade(registry.clone(), (replica.group, crate::get_build_version()), tree, upgrade)?;
        let (log, recovered) =
            BlockLog::open(file_system, registry.cluster, replica, LogSettings::default(), executor.get_header())?;
        let highest_certified_height = recovered.highest_certificate.map_or(0, |certificate| certificate.header.height);
        Ok(Self { registry, group: replica.group, log, executor, highest_certified_height })
    }

    /// Returns the height of the last executed block, or of the checkpoint.
    pub fn get_height(&self) -> Height {
        self.executor.get_header().height
    }

    /// Returns the height of the newest certificate in the log. The log can lack blocks below it.
    pub fn get_highest_certified_height(&self) -> Height {
        self.highest_certified_height
    }

    /// Executes the next block, or returns `None` if it is not certified or the log lacks a part of it.
    pub fn execute_next_block(&mut self) -> Result<Option<ReplayedBlock>, ReplicaError> {
        let Some(logged) = self.log.read_certified_block(self.get_height() + 1)? else { return Ok(None) };
        let block = logged.decode_batches(&self.registry, self.group);
        let Some(block) = block.map_err(|error| ReplicaError::UnsupportedLog(error.to_string()))? else {
            return Ok(None);
        };
        while let Some(job) = self.executor.poll_compile_job() {
            self.executor.handle_compile_result(job.run());
        }
        let header = block.apply_block(&mut self.executor, None)?;
        Ok(Some(ReplayedBlock {
            header,
            certified_header: logged.certificate.map(|certificate| certificate.header),
            writes: self.executor.get_tree_mut().take_recorded_writes(),
        }))
    }

    /// Returns the owner of `key` after the last executed block.
    pub fn find_key_owner(&self, key: &[u8]) -> Result<KeyOwner, ReplicaError> {
        Ok(find_key_owner(self.executor.get_tree(), key).map_err(ExecutionError::from)?)
    }
}
