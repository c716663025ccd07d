//! Keeps an upgrade from waiting for a move. A group of version 4 postpones its draws meanwhile, and the move never ends while
//! its other group is down.
//!
//! Only the source lists a move. So one from a group that does not answer shows only once the upgrade is pending.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use ssc_client::{Client, SigningKey};
use ssc_types::{GroupId, Inspection, MoveStatus, ReplicaId, ReplicaPhase};
use tokio::time::{Instant, sleep, timeout};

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

pub async fn wait_for_moves(client: &Client, groups: &[GroupId], max_duration: Duration) -> Result<()> {
    wait_for_listed_moves(|| MoveList::fetch(client), groups, max_duration).await
}

/// Waits in rounds, each for the moves that involve `groups` at its start. Overlapping moves may leave no instant without one,
/// and only a pending upgrade refuses new ones. So no round follows one that was shorter than [`HANDOVER_TIMEOUT`].
async fn wait_for_listed_moves<F: Future<Output = MoveList>>(
    fetch_list: impl Fn() -> F,
    groups: &[GroupId],
    max_duration: Duration,
) -> Result<()> {
    let (deadline, mut last_description) = (Instant::now() + max_duration, String::new());
    let mut round: Option<(Instant, Vec<MoveStatus>)> = None;
    loop {
        let mut list = fetch_list().await;
        let (start_time, awaited_moves) = round.get_or_insert_with(|| (Instant::now(), list.moves.clone()));
        list.moves.retain(|status| awaited_moves.iter().any(|other| status.is_same_move(other)));
        let Some(status) = list.find_move(groups) else {
            if start_time.elapsed() < HANDOVER_TIMEOUT {
                return Ok(());
            }
            round = None;
            continue;
        };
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

#[cfg(test)]
mod tests {
    use ssc_types::MovePhase;

    use super::*;

    /// Returns the duration of the wait beside `move_count` moves of `duration_s`, each of which overlaps the next by half.
    async fn wait_beside_moves(move_count: u64, duration_s: u64) -> Result<u64> {
        let start_time = Instant::now();
        let fetch_list = || {
            let first_id = 2 * start_time.elapsed().as_secs() / duration_s;
            let moves = (first_id..move_count).take(2).map(|id| MoveStatus {
                id,
                source: GroupId(0),
                destination: GroupId(1),
                phase: MovePhase::Copying,
                service_count: 0,
                total_bytes: 0,
                copied_bytes: 0,
            });
            std::future::ready(MoveList { moves: moves.collect(), silent_groups: Vec::new() })
        };
        wait_for_listed_moves(fetch_list, &[GroupId(1)], Duration::from_secs(600)).await?;
        Ok(start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn later_moves_are_awaited_only_after_long_ones() {
        assert_eq!(wait_beside_moves(u64::MAX, 2).await.unwrap(), 2);
        assert_eq!(wait_beside_moves(5, 30).await.unwrap(), 75);
    }

    /// A known issue: only a pending upgrade would end the sequence, and it would postpone draws for as long as a move lasts.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "is unfinished after 600s")]
    async fn wait_ends_although_long_moves_keep_overlapping() {
        wait_beside_moves(u64::MAX, 30).await.unwrap();
    }
}
