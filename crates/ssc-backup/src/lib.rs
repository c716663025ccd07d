//! Consistent backups of a running cluster, and their restore under a new identity.
//!
//! For each group, a backup holds a certified checkpoint and the certified blocks from there to a *cut*. No block below
//! the cut contains a slice from above the cut of another group. Neither the replicas nor the store are trusted: the cluster
//! file proves the registry records, those prove the certificates and the signer of the index, and digests prove the files.
//!
//! [`create_backup`] reaches the cluster and the clock only through [`ClusterAccess`], so the simulator runs it too.
//! `journal/backup.md` has the argument for the cut.

mod create;
mod cut;
mod extract;
mod file_copy;
mod index;
mod lock;
mod log_copy;
mod pin_release;
mod progress;
mod prune;
mod restore;
mod source;
mod store;
mod threads;
mod upload;

pub use create::{BackupSettings, create_backup};
pub use extract::ServiceInTransit;
pub use index::{Backup, BackupId};
pub use lock::LockKind;
pub use progress::Progress;
pub use prune::{PruneReport, prune_backups};
pub use restore::{GroupRestore, check_streams};
pub use source::ClusterAccess;
pub use ssc_execution::Extraction;
pub use store::BackupStore;
pub use threads::run_in_threads;
