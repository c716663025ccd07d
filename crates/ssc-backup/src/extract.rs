//! The export of one service from a backup.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use ssc_execution::Extraction;
use ssc_types::{GroupId, ServiceName};

use crate::{Backup, GroupRestore};

/// At the cut, one group had handed the service off and the other had not installed it.
#[derive(Debug, thiserror::Error)]
#[error("it was moving to or from group {0}; extract it from another backup, or restore this one")]
pub struct ServiceInTransit(GroupId);

impl Backup {
    /// Starts to export `service` as of the cut. It verifies and replays the group to which the name hashes, and then each group
    /// to which the routes lead. `open_group` supplies an empty directory for each, and may then delete the previous one.
    pub fn extract_service<'a>(
        &self,
        service: &ServiceName,
        allows_incomplete: bool,
        mut open_group: impl FnMut(GroupId) -> Result<GroupRestore<'a>>,
    ) -> Result<Extraction> {
        let registry = self.history.get_registry();
        let (mut group, mut visited_groups) =
            (registry.resolve_group(registry.route_service(service)), BTreeSet::new());
        while visited_groups.insert(group) {
            ensure!(group.to_index() < self.groups.len(), "the backup lacks group {group}");
            let mut executor = open_group(group)?.replay_to_cut()?;
            let host = executor.get_routes().expect("the last block has succeeded").route_service(service);
            if std::mem::replace(&mut group, host) == host {
                while !executor.is_ready_for_block() {
                    let job = executor.get_tree_mut().poll_job().context("the state tree waits for no job")?;
                    executor.get_tree_mut().handle_job_result(job.run())?;
                }
                return Ok(executor.extract_service(service.clone(), allows_incomplete)?);
            }
        }
        Err(ServiceInTransit(group).into())
    }
}
