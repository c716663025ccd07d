//! Keeps an upgrade from waiting for a move. A group of version 4 postpones its draws meanwhile, and the move never ends while
//! its other group is down.
//!
//! So the command cancels the moves that started after it, or whose destination is down, if it would otherwise fail. That loses only
//! their copies. Only the source lists a move. So one from a group that does not answer shows only once the upgrade is pending.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use ssc_client::{Client, SigningKey};
use ssc_types::{
    Action, GroupId, Inspection, MoveOrder, MovePhase, MoveScope, MoveStatus, ReplicaId, ReplicaPhase, Slot,
};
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

    fn iter_moves(&self, groups: &[GroupId]) -> impl Iterator<Item = &MoveStatus> {
        self.moves.iter().filter(|status| groups.contains(&status.source) || groups.contains(&status.destination))
    }

    fn find_move(&self, groups: &[GroupId]) -> Option<&MoveStatus> {
        self.iter_moves(groups).next()
    }

    /// Returns whether the destination of `status` answers neither the command nor the source.
    fn is_stalled(&self, status: &MoveStatus) -> bool {
        self.silent_groups.contains(&status.destination)
            && matches!(status.phase, MovePhase::Waiting(_) | MovePhase::Installing)
    }

    /// Returns the sources of the moves that involve `groups` and can be cancelled. A move does not show its names, so a source
    /// cancels all its moves, and only if each is stalled or is not among `earlier_moves`.
    fn list_cancellable_sources(&self, groups: &[GroupId], earlier_moves: &Self) -> BTreeSet<GroupId> {
        let is_protected = |status: &MoveStatus| {
            let may_be_earlier = earlier_moves.silent_groups.contains(&status.source)
                || earlier_moves.moves.iter().any(|other| status.is_same_move(other));
            may_be_earlier && !self.is_stalled(status)
        };
        let moves = self.iter_moves(groups).filter(|status| status.phase != MovePhase::Installing);
        let sources = moves.map(|status| status.source);
        sources
            .filter(|source| !self.moves.iter().any(|status| status.source == *source && is_protected(status)))
            .collect()
    }
}

/// The moves beside the upgrade of `groups`.
pub struct MoveWaiter<'a> {
    client: &'a Client,
    groups: &'a [GroupId],
    /// That of an operator. Without it, no move is cancelled.
    key: Option<SigningKey>,
    /// Those that were unfinished at the start.
    earlier_moves: MoveList,
}

impl<'a> MoveWaiter<'a> {
    pub async fn start(client: &'a Client, groups: &'a [GroupId], key: Option<SigningKey>) -> Self {
        Self { client, groups, key, earlier_moves: MoveList::fetch(client).await }
    }

    /// Returns once the upgrade of `unsigned_groups` may be signed.
    pub async fn wait_for_moves(&self, unsigned_groups: &[GroupId], max_duration: Duration) -> Result<()> {
        let fetch_list = || async {
            let list = MoveList::fetch(self.client).await;
            let is_stalled = list.iter_moves(unsigned_groups).any(|status| list.is_stalled(status));
            Ok(if is_stalled && self.cancel_moves(&list).await? { MoveList::fetch(self.client).await } else { list })
        };
        wait_for_listed_moves(fetch_list, unsigned_groups, max_duration, self.key.is_some()).await
    }

    /// Returns whether it has cancelled a move of `list`.
    async fn cancel_moves(&self, list: &MoveList) -> Result<bool> {
        let Some(key) = &self.key else { return Ok(false) };
        let sources = list.list_cancellable_sources(self.groups, &self.earlier_moves);
        for &source in &sources {
            for status in list.moves.iter().filter(|status| status.source == source) {
                print_diagnostic(format_args!("cancelling {}; repeat it after the upgrade", describe_move(status)));
            }
            // An order for the source cancels, and needs no permit.
            let scope = MoveScope::Slots { first: 0, last: Slot::MAX };
            let action = Action::StartMove(MoveOrder { scope, destination: source, max_bytes_per_second: 1 << 20 });
            let request = self.client.prepare_request(Some(key), source, action);
            let cancel = async { anyhow::Ok(self.client.submit(request).await?.get_reply().map(drop)?) };
            cancel.await.with_context(|| format!("cannot cancel the moves of group {source}"))?;
        }
        Ok(!sources.is_empty())
    }

    /// Returns one of the groups once its pending upgrade waits for a move that it cannot cancel, with the cause.
    pub async fn wait_until_blocked(&self) -> (GroupId, String) {
        let blocked_upgrade = detect_blocked_upgrade(self.client, self.groups).await;
        match self.cancel_moves(&MoveList::fetch(self.client).await).await {
            Ok(true) => return detect_blocked_upgrade(self.client, self.groups).await,
            Ok(false) => {}
            Err(error) => print_diagnostic(format_args!("warning: {error:#}")),
        }
        blocked_upgrade
    }
}

fn describe_move(MoveStatus { id, source, destination, .. }: &MoveStatus) -> String {
    format!("move {id} from group {source} to group {destination}")
}

/// Waits in rounds, each for the moves that involve `groups` at its start. Overlapping moves may leave no instant without one,
/// and only a pending upgrade refuses new ones. So no round follows one that was shorter than [`HANDOVER_TIMEOUT`]. If
/// `may_cancel`, only the first round fails after `max_duration`.
async fn wait_for_listed_moves<F: Future<Output = Result<MoveList>>>(
    fetch_list: impl Fn() -> F,
    groups: &[GroupId],
    max_duration: Duration,
    may_cancel: bool,
) -> Result<()> {
    let (deadline, mut last_description) = (Instant::now() + max_duration, String::new());
    let mut round: Option<(Instant, Vec<MoveStatus>)> = None;
    let mut is_first_round = true;
    loop {
        let mut list = fetch_list().await?;
        let (start_time, awaited_moves) = round.get_or_insert_with(|| (Instant::now(), list.moves.clone()));
        list.moves.retain(|status| awaited_moves.iter().any(|other| status.is_same_move(other)));
        let Some(status) = list.find_move(groups) else {
            if start_time.elapsed() < HANDOVER_TIMEOUT {
                return Ok(());
            }
            (round, is_first_round) = (None, false);
            continue;
        };
        let description = describe_move(status);
        if list.is_stalled(status) {
            bail!(
                "{description} cannot end while group {} is down, so no further group was changed",
                status.destination
            );
        }
        if Instant::now() >= deadline && may_cancel && !is_first_round {
            return Ok(());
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
async fn detect_blocked_upgrade(client: &Client, groups: &[GroupId]) -> (GroupId, String) {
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
    use super::*;

    fn build_status(id: u64, source: u16, destination: u16) -> MoveStatus {
        let (source, destination, phase) = (GroupId(source), GroupId(destination), MovePhase::Copying);
        MoveStatus { id, source, destination, phase, service_count: 0, total_bytes: 0, copied_bytes: 0 }
    }

    /// Returns the duration of the wait beside `move_count` moves of `duration_s`, each of which overlaps the next by half.
    async fn wait_beside_moves(move_count: u64, duration_s: u64) -> Result<u64> {
        let start_time = Instant::now();
        let fetch_list = || {
            let first_id = 2 * start_time.elapsed().as_secs() / duration_s;
            let moves = (first_id..move_count).take(2).map(|id| build_status(id, 0, 1));
            std::future::ready(Ok(MoveList { moves: moves.collect(), silent_groups: Vec::new() }))
        };
        wait_for_listed_moves(fetch_list, &[GroupId(1)], Duration::from_secs(600), true).await?;
        Ok(start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn later_moves_are_awaited_only_after_long_ones() {
        assert_eq!(wait_beside_moves(u64::MAX, 2).await.unwrap(), 2);
        assert_eq!(wait_beside_moves(5, 30).await.unwrap(), 75);
    }

    #[tokio::test(start_paused = true)]
    async fn wait_ends_although_long_moves_keep_overlapping() {
        assert_eq!(wait_beside_moves(u64::MAX, 30).await.unwrap(), 600);
        assert!(wait_beside_moves(u64::MAX, 3000).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn wait_fails_if_the_destination_of_a_handoff_is_down() {
        let fetch_list = || {
            let moves = vec![MoveStatus { phase: MovePhase::Installing, ..build_status(1, 0, 1) }];
            std::future::ready(Ok(MoveList { moves, silent_groups: vec![GroupId(1)] }))
        };
        let error = wait_for_listed_moves(fetch_list, &[GroupId(0)], Duration::from_secs(600), true).await.unwrap_err();
        assert!(error.to_string().contains("cannot end while group 1 is down"), "{error}");
    }

    #[test]
    fn no_earlier_move_that_can_progress_is_cancelled() {
        let earlier_moves =
            vec![build_status(1, 2, 5), MoveStatus { phase: MovePhase::Waiting(GroupId(5)), ..build_status(2, 4, 5) }];
        let handed_off_move = MoveStatus { phase: MovePhase::Installing, ..build_status(3, 6, 0) };
        let later_moves = [build_status(4, 1, 0), build_status(5, 2, 0), build_status(6, 4, 0), build_status(7, 7, 1)];
        let moves = [&earlier_moves[..], &[handed_off_move], &later_moves].concat();
        let list = MoveList { moves, silent_groups: vec![GroupId(5)] };
        let mut earlier_moves = MoveList { moves: earlier_moves, silent_groups: Vec::new() };
        assert_eq!(list.list_cancellable_sources(&[GroupId(0)], &earlier_moves), [GroupId(1), GroupId(4)].into());
        earlier_moves.silent_groups.push(GroupId(1));
        assert_eq!(list.list_cancellable_sources(&[GroupId(0)], &earlier_moves), [GroupId(4)].into());
    }
}
