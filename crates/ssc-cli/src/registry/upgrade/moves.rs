//! Keeps an upgrade from waiting for a move. A group of version 4 postpones its draws meanwhile, and the move never ends while
//! its other group is down.
//!
//! Only the source lists a move. So one from a group that does not answer shows only once the upgrade is pending.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use ssc_client::{Client, SigningKey};
use ssc_types::{GroupId, Inspection, MoveStatus, ReplicaId, ReplicaPhase};
use tokio::time::{sleep, timeout};

use crate::output::print_diagnostic;

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a complete key may wait for its handover. Draws are postponed for this time, which is that of the longest pause.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(ssc_types::MAX_UPGRADE_PAUSE_MS);

/// The unfinished moves of the cluster.
struct MoveList {
    moves: Vec<MoveStatus>,
    /// Their moves are missing.
    silent_groups: Vec<GroupId>,
}

impl MoveList {
    async fn fetch(client: &Client) -> Self {
        let (key, registry) = (&SigningKey::from_seed(rand::random()), client.get_current_registry());
        let groups = Vec::from_iter(registry.iter_active_groups().map(|(id, _)| id));
        let list_moves = |id: &GroupId| {
            timeout(REPLY_TIMEOUT, client.run_inspection::<Vec<MoveStatus>>(key, *id, Inspection::ListMoves))
        };
        let mut list = Self { moves: Vec::new(), silent_groups: Vec::new() };
        for (id, result) in groups.iter().zip(join_all(groups.iter().map(list_moves)).await) {
            match result {
                Ok(Ok(moves)) => list.moves.extend(moves),
                _ => list.silent_groups.push(*id),
            }
        }
        list
    }

    fn find_move(&self, groups: &[GroupId]) -> Option<&MoveStatus> {
        self.moves.iter().find(|status| groups.contains(&status.source) || groups.contains(&status.destination))
    }
}

fn describe_move(MoveStatus { id, source, destination, .. }: &MoveStatus) -> String {
    format!("move {id} from group {source} to group {destination}")
}

/// Waits until no listed move involves `groups`.
pub async fn wait_for_moves(client: &Client, groups: &[GroupId], max_duration: Duration) -> Result<()> {
    let (deadline, mut last_description) = (Instant::now() + max_duration, String::new());
    loop {
        let list = MoveList::fetch(client).await;
        let Some(status) = list.find_move(groups) else { return Ok(()) };
        let description = describe_move(status);
        if list.silent_groups.contains(&status.destination) {
            bail!(
                "{description} cannot end while group {} is down, so no further group was changed",
                status.destination
            );
        }
        ensure!(
            Instant::now() < deadline,
            "{description} is unfinished after {max_duration:?}, so no further group was changed"
        );
        if description != last_description {
            print_diagnostic(format_args!("waiting: {description} is unfinished"));
        }
        last_description = description;
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether a quorum of `id` serves, has applied its pending upgrade, and awaits no message of the key generation.
async fn has_complete_key(client: &Client, id: GroupId) -> bool {
    let registry = client.get_current_registry();
    let group = &registry.groups[id.to_index()];
    let requests = (0..group.members.len() as u8)
        .map(|member| timeout(REPLY_TIMEOUT, client.get_status(ReplicaId { group: id, member })));
    let statuses = join_all(requests).await.into_iter().flatten().flatten().filter(|status| {
        status.phase == ReplicaPhase::Serving
            && (status.epoch, status.registry_version) == (group.epoch, registry.version)
            && status.awaited_members.is_empty()
    });
    group.next_release.is_some() && statuses.count() >= group.get_quorum_size()
}

/// Returns one of `groups` once its pending upgrade waits only for a move, with the cause.
pub async fn detect_blocked_upgrade(client: &Client, groups: &[GroupId]) -> (GroupId, String) {
    let mut completion_times = BTreeMap::new();
    loop {
        sleep(POLL_INTERVAL).await;
        for (&id, is_complete) in
            groups.iter().zip(join_all(groups.iter().map(|id| has_complete_key(client, *id))).await)
        {
            if !is_complete {
                completion_times.remove(&id);
            } else if completion_times.entry(id).or_insert_with(Instant::now).elapsed() >= HANDOVER_TIMEOUT {
                let list = MoveList::fetch(client).await;
                let cause = match (list.find_move(&[id]), &list.silent_groups[..]) {
                    (Some(status), _) => describe_move(status),
                    // A frozen group answers no request either, and only writes its last checkpoint.
                    (None, silent_groups) if silent_groups.is_empty() || silent_groups.contains(&id) => continue,
                    (None, silent_groups) => {
                        let names = Vec::from_iter(silent_groups.iter().map(GroupId::to_string)).join(" or ");
                        format!("an unfinished move from group {names}, which is down")
                    }
                };
                return (id, cause);
            }
        }
    }
}
