//! Errors that stop a replica, and errors that a peer caused.

use ssc_execution::ExecutionError;
use ssc_store::StoreError;
use ssc_types::codec::DecodeError;
use ssc_types::{ClusterId, Header, ReplicaId};

use crate::dissemination::batch::BatchError;

/// An error after which the replica must stop.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    /// The disk failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The host could not execute a block.
    #[error(transparent)]
    Execution(#[from] ExecutionError),
    /// The registry does not list the replica with the given keys.
    #[error("the registry does not list replica {0} with the keys of its key file")]
    NotAMember(ReplicaId),
    /// The key file lacks a handover that the log reflects. The driver adds it from the registry, and opens the replica again.
    #[error(
        "the key file is from epoch {0}, but the data directory is from epoch {1}, and no reachable replica has the handovers \
         between them; start the other members, or restore the newest key file"
    )]
    StaleKeyFile(ssc_types::Epoch, ssc_types::Epoch),
    /// The key file shows that the group runs another protocol version than the binary.
    #[error(
        "the group runs protocol version {group_version}, but this binary executes version {build_version}; start ssc-v{group_version}"
    )]
    OtherVersion {
        /// The version of the group.
        group_version: u32,
        /// The version of the binary.
        build_version: u32,
    },
    /// A replay has no state to start from.
    #[error("the checkpoint is damaged: {0}")]
    DamagedCheckpoint(String),
    /// `initialize` found a log.
    #[error("the data directory is already initialized")]
    AlreadyInitialized,
    /// The data directory belongs to another replica.
    #[error("the data directory belongs to replica {replica} of cluster {cluster}")]
    ForeignDirectory {
        /// The cluster that the directory names.
        cluster: ClusterId,
        /// The replica that the directory names.
        replica: ReplicaId,
    },
    /// A log record with a valid checksum has another format.
    #[error("the log has a record that this release cannot read ({0}); run the release that wrote it")]
    UnsupportedLog(String),
    /// 2f + 1 members have certified blocks that conflict with those of the replica.
    #[error(
        "the group was rolled back and has continued without blocks that this replica holds up to height {0}, so the \
         replica needs the state of its peers"
    )]
    AbandonedHistory(ssc_types::Height),
    /// 2f + 1 members start from another genesis.
    #[error(
        "the cluster file differs from that of the other members, for example in its [limits]; copy the file with which \
         the cluster was created to this host"
    )]
    OtherGenesis,
    /// The replica computed another header than its group certified.
    #[error("execution diverged at height {}: computed {computed:?}, certified {certified:?}", .certified.height)]
    Diverged {
        /// The local result.
        computed: Box<Header>,
        /// The result of the group.
        certified: Box<Header>,
    },
}

/// A message that no honest peer sends. The driver closes the connection.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// The message does not decode.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// A message for members came from another group, or a stream message came from a member.
    #[error("replica {0} may not send this kind of message")]
    WrongSender(ReplicaId),
    /// A member has restarted the comparison of histories too often.
    #[error("replica {0} restarts the exchange of history tips faster than its budget allows")]
    TipExchangeRate(ReplicaId),
    /// A batch is invalid.
    #[error("invalid batch: {0}")]
    Batch(#[from] BatchError),
    /// A consensus message is invalid.
    #[error(transparent)]
    Consensus(#[from] ssc_consensus::MessageError),
    /// A stream message is invalid.
    #[error(transparent)]
    Stream(#[from] ssc_messaging::ExchangeError),
}
