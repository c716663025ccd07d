//! Lost and old disks with any key file, and the histories of honest members around a handover.

use ssc_consensus::{BlockId, Rank};
use ssc_crypto::{SigningKey, sign_changes};
use ssc_execution::{BlockInput, Executor, TimeQuality};
use ssc_store::StateTree;
use ssc_types::{Digest, Header, Member, Operators, RegistryChange, Replacement, ReplicaPhase};

use super::*;
use crate::{KeyFallback, MemberKeys};

/// The member that loses its disk.
const TARGET: usize = 3;
const OPERATOR_SEED: [u8; 32] = [7; 32];

impl Group {
    fn start_with_one_operator() -> Self {
        let operators = Operators::new([SigningKey::from_seed(OPERATOR_SEED).get_public_key()]);
        Self::start_with_operators(Limits::default(), operators)
    }

    fn submit_change(&mut self, change: RegistryChange) {
        let (now, mut history) = (self.get_now(), self.replicas[0].get_history().clone());
        let record = sign_changes(history.get_registry(), vec![change], &[SigningKey::from_seed(OPERATOR_SEED)]);
        history.add_record(record).unwrap();
        self.replicas.iter_mut().for_each(|replica| replica.merge_history(now, &history));
    }

    fn start_handover(&mut self, replacements: Vec<Replacement>) {
        let epoch = self.replicas[0].get_epoch();
        self.submit_change(RegistryChange::ReplaceMembers { group: GroupId(0), epoch, replacements });
    }

    /// Replaces member 2 with one that never starts.
    fn start_blocked_replacement(&mut self) {
        let member = Member { key: SigningKey::from_seed([8; 32]).get_public_key(), address: "absent:1".into() };
        self.start_handover(vec![Replacement { index: 2, member }]);
    }

    /// Runs until `is_done` holds for the target, and returns its key file and its data directory.
    #[track_caller]
    fn take_backup(&mut self, disk: &MemoryFileSystem, is_done: impl Fn(&Replica) -> bool) -> Backup {
        assert!(self.run_until(10 * SECOND, |group| is_done(&group.replicas[TARGET])));
        (self.replicas[TARGET].config.keys.clone(), disk.take_snapshot())
    }

    fn restart_target(&mut self, keys: &MemberKeys, disk: &MemoryFileSystem) -> Result<(), ReplicaError> {
        let config = ReplicaConfig { keys: keys.clone(), ..self.replicas[TARGET].config.clone() };
        let (now, seed) = (self.get_now(), self.replicas[TARGET].random.random());
        self.replicas[TARGET] = Replica::open(config, Arc::new(disk.clone()), RandomSource::from_seed(seed), now)?;
        for peer in 0..TARGET {
            self.replicas[peer].handle_peer_disconnected(now, build_id(TARGET));
            self.replicas[peer].handle_peer_connected(now, build_id(TARGET));
            self.replicas[TARGET].handle_peer_connected(now, build_id(peer));
        }
        Ok(())
    }

    /// Returns the first phase of the target that says whether it may vote.
    fn wait_for_target_phase(&mut self) -> ReplicaPhase {
        let get_phase = |group: &Self| group.replicas[TARGET].get_phase(group.get_now());
        self.run_until(10 * SECOND, |group| {
            group.replicas[TARGET].get_epoch() == 1
                && matches!(get_phase(group), ReplicaPhase::Recovering | ReplicaPhase::Serving)
        });
        get_phase(self)
    }
}

type Backup = (MemberKeys, ssc_store::MemorySnapshot);

/// No peer gets a vote or a rejoin of the target, so only its own files can make it recover.
const HIDE_TARGET_VOTES: MessageFilter = |from, _, message| {
    from == TARGET && matches!(message, PeerMessage::Consensus(Message::Vote { .. } | Message::Rejoin(_)))
};

/// Returns a group in epoch 1, and backups of the target: before its first start, after a cancelled replacement, during
/// the key generation, after the handover, and with the new share.
fn rotate_key_with_backups() -> (Group, [Backup; 5]) {
    let (mut group, disk) = (Group::start_with_one_operator(), MemoryFileSystem::new());
    group.is_dropped = HIDE_TARGET_VOTES;
    Replica::initialize(Arc::new(disk.clone()), &group.replicas[TARGET].config).unwrap();
    let initial = group.take_backup(&disk, |_| true);
    group.restart_target(&initial.0, &disk).unwrap();

    group.start_blocked_replacement();
    group.take_backup(&disk, |replica| replica.list_awaited_members() == [2]);
    group.submit_change(RegistryChange::CancelReplacement { group: GroupId(0), epoch: 0 });
    let cancelled = group.take_backup(&disk, |replica| replica.get_key_generation().is_none());

    group.start_handover(Vec::new());
    let generating = group.take_backup(&disk, |replica| {
        let phase = replica.get_key_generation().map(|attempt| attempt.transcript.get_phase());
        phase == Some(ssc_crypto::KeyGenerationPhase::Confirming)
    });
    let handed_over = group.take_backup(&disk, |replica| replica.get_epoch() == 1);
    let current = group.take_backup(&disk, |replica| replica.get_applied_header().unwrap().epoch == 1);
    (group, [initial, cancelled, generating, handed_over, current])
}

/// Starts the target on `disk`, first without peers and with `first_keys`. Returns `None` if it refuses `keys`.
fn restore_target(group: &mut Group, first_keys: &MemberKeys, (keys, snapshot): &Backup) -> Option<ReplicaPhase> {
    let disk = MemoryFileSystem::new();
    disk.restore_snapshot(snapshot);
    group.is_dropped = |from, to, _| from == TARGET || to == TARGET;
    group.restart_target(first_keys, &disk).unwrap();
    group.run_until(SECOND / 10, |_| false);
    group.is_dropped = HIDE_TARGET_VOTES;
    if let Err(error) = group.restart_target(keys, &disk) {
        assert!(matches!(error, ReplicaError::StaleKeyFile(0, 1)), "{error}");
        return None;
    }
    let (now, history) = (group.get_now(), group.replicas[0].get_history().clone());
    group.replicas[TARGET].merge_history(now, &history);
    Some(group.wait_for_target_phase())
}

#[test]
fn a_lost_disk_recovers_after_any_two_key_files() {
    let (mut group, backups) = rotate_key_with_backups();
    for (first_index, (first_keys, _)) in backups.iter().enumerate() {
        for (index, (keys, _)) in backups.iter().enumerate() {
            let expected = (keys.handovers.len() >= first_keys.handovers.len()).then_some(ReplicaPhase::Recovering);
            let phase = restore_target(&mut group, first_keys, &(keys.clone(), Default::default()));
            assert_eq!(phase, expected, "key files {first_index} and {index}");
        }
    }
    group.is_dropped = |_, _, _| false;
    assert!(group.run_until(10 * SECOND, |group| group.replicas[TARGET].availability.is_serving));
}

#[test]
fn a_disk_from_an_earlier_epoch_recovers_without_a_proof_from_a_peer() {
    let (mut group, backups) = rotate_key_with_backups();
    for (key_index, disk_index) in [(4, 0), (4, 1), (4, 2), (0, 0), (1, 1)] {
        let (keys, snapshot) = (&backups[key_index].0, backups[disk_index].1.clone());
        let phase = restore_target(&mut group, keys, &(keys.clone(), snapshot));
        assert_eq!(phase, Some(ReplicaPhase::Recovering), "key file {key_index}, disk {disk_index}");
    }
    assert_eq!(restore_target(&mut group, &backups[4].0, &backups[4]), Some(ReplicaPhase::Serving));
}

#[test]
fn a_key_file_without_its_handover_exposes_an_older_disk() {
    // Only `fallback-keys` has held the handover, and it is gone with the rollback.
    let (mut group, backups) = rotate_key_with_backups();
    let confirmed_keys = &backups[2].0;
    let erased_keys = &confirmed_keys.remove_ended_secrets(&backups[3].0).unwrap();
    for (keys, disk_index, expected) in
        [(confirmed_keys, 0, true), (confirmed_keys, 1, true), (erased_keys, 2, true), (confirmed_keys, 2, false)]
    {
        let disk = MemoryFileSystem::new();
        disk.restore_snapshot(&backups[disk_index].1);
        group.restart_target(keys, &disk).unwrap();
        let (now, history) = (group.get_now(), group.replicas[0].get_history().clone());
        group.replicas[TARGET].merge_history(now, &history);
        assert_eq!(group.wait_for_target_phase() == ReplicaPhase::Recovering, expected, "disk {disk_index}");
    }
}

#[test]
fn key_fallback_supersedes_exactly_the_possible_key_files() {
    let keys = rotate_key_with_backups().1.map(|(keys, _)| keys);
    let disk = Arc::new(MemoryFileSystem::new());
    let load_keys = |keys| KeyFallback::new(disk.clone(), keys).load_keys().unwrap().map(|keys| codec::encode(&keys));
    let mut fallback = KeyFallback::new(disk.clone(), &keys[1]);
    fallback.record_key_file_write(&keys[2], true);
    for saved_index in [3, 4] {
        fallback.record_key_file_write(&keys[saved_index], false);
        fallback.save_keys(&keys[saved_index]).unwrap();
        for (index, key_file) in keys.iter().enumerate() {
            let expected = (2..=saved_index).contains(&index).then(|| codec::encode(&keys[saved_index]));
            assert_eq!(load_keys(key_file), expected, "key file {index}, fallback {saved_index}");
        }
    }
    fallback.record_key_file_write(&keys[4], true);
    assert!(load_keys(&keys[2]).is_none());
}

#[test]
fn a_share_recovery_keeps_the_secret_of_the_next_key_generation() {
    let (mut group, backups) = rotate_key_with_backups();
    let disk = MemoryFileSystem::new();
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::ShareRequest(_));
    group.restart_target(&backups[0].0, &disk).unwrap();
    group.start_blocked_replacement();
    group.take_backup(&disk, |replica| {
        replica.list_awaited_members() == [2] && replica.config.keys.pending_secret.is_some()
    });
    group.is_dropped = |_, _, _| false;
    let (keys, _) = group.take_backup(&disk, |replica| replica.config.keys.group_share.is_some());
    assert_eq!(keys.pending_secret.map(|pending| pending.epoch), Some(2));
}

/// Returns whether member 1 reports a fork to a member that connects with this tip.
fn is_reported_as_fork(group: &mut Group, certified: (BlockId, Timestamp), lock: Rank) -> bool {
    let tip = codec::decode(&codec::encode(&(Some(certified), (0 as ssc_types::Epoch, lock)))).unwrap();
    let (now, replica) = (group.get_now(), &mut group.replicas[1]);
    replica.handle_peer_disconnected(now, build_id(TARGET));
    replica.handle_peer_connected(now, build_id(TARGET));
    replica.handle_history_tip(now, build_id(TARGET), tip);
    // Only a member with a later time defers the connection. It ends that with a second tip, which here conflicts with nothing.
    if certified.1 > replica.get_applied_header().unwrap().time {
        replica.handle_history_tip(now, build_id(TARGET), Default::default());
    }
    replica.membership.fork_guard.is_ignored(TARGET as MemberIndex)
}

#[test]
fn a_lock_on_a_sibling_of_the_handover_block_is_no_fork() {
    let mut group = Group::start_with_one_operator();
    group.start_handover(Vec::new());
    let has_executed_handover =
        |replica: &Replica| replica.state.get_executor_status().unwrap().header.handover.is_some();
    assert!(group.run_until(5 * SECOND, |group| group.replicas.iter().any(has_executed_handover)));
    group.is_dropped = |_, _, message| {
        matches!(message, PeerMessage::Consensus(Message::Share { view: 0 | 1, .. }) | PeerMessage::Epoch(_))
    };
    let parent = group.replicas[1].get_applied_header().unwrap().clone();
    assert!(group.run_until(20 * SECOND, |group| group.replicas[1].get_applied_header().unwrap().handover.is_some()));
    let header = group.replicas[1].consensus.get_highest_certificate().unwrap().header.clone();
    let handover = header.handover.unwrap();
    assert_eq!((handover.view, header.view), (0, 2));
    for view in 0..4 {
        let lock = Rank { view, height: handover.height };
        assert_eq!(is_reported_as_fork(&mut group, ((&parent).into(), parent.time), lock), view > 2, "{lock:?}");
    }
}

#[test]
fn only_the_digest_or_the_view_of_a_certified_block_shows_a_fork() {
    let mut group = Group::start();
    // The log keeps the ID of the first block of a view.
    group.commit_blocks(2, 0);
    let block = BlockId::from(group.replicas[0].get_applied_header().unwrap());
    group.commit_blocks(3, 0);
    let sibling = BlockId { digest: Default::default(), ..block };
    let later_sibling = BlockId { rank: Rank { view: 1, ..block.rank }, ..sibling };
    group.time += 100 * SECOND;
    for is_trimmed in [false, true] {
        group.replicas[1].log.skip_to(if is_trimmed { 3 } else { 0 });
        for (block, expected) in [(block, false), (sibling, !is_trimmed), (later_sibling, true)] {
            for time in [0, 1_050_000, 2_000_000].map(Timestamp) {
                let is_fork = is_reported_as_fork(&mut group, (block, time), Rank::default());
                assert_eq!(is_fork, expected, "{block:?} at {time:?}, is_trimmed: {is_trimmed}");
            }
        }
    }
}

#[test]
fn an_unreadable_checkpoint_without_a_certificate_refuses_the_start() {
    let (mut group, disk) = (Group::start(), MemoryFileSystem::new());
    Replica::initialize(Arc::new(disk.clone()), &group.replicas[TARGET].config).unwrap();
    disk.create_file("checkpoint").unwrap();
    let error = group.restart_target(&group.replicas[TARGET].config.keys.clone(), &disk).unwrap_err();
    assert!(matches!(error, ReplicaError::DamagedCheckpoint(_)), "{error}");
}

/// Writes a checkpoint that no certificate names to `disk`, as a restore does, and returns its header.
fn write_restored_checkpoint(config: &ReplicaConfig, disk: &MemoryFileSystem) -> Header {
    let limits = &config.registry.limits;
    let tree = StateTree::open(Arc::new(disk.clone()), Default::default(), limits).unwrap();
    let mut executor = Executor::open(config.registry.clone(), GroupId(0), tree).unwrap();
    let input = BlockInput {
        epoch: 0,
        view: 0,
        height: 1,
        time: Timestamp(1_000_000),
        time_quality: TimeQuality::Exact,
        block_digest: Digest([1; 32]),
        log_bytes: limits.flush_log_bytes,
        executes_nothing: false,
        payloads: &[&Payload::default()],
    };
    let mut header = executor.execute_block(&input).unwrap().header;
    executor.commit_block(&header);
    while let Some(job) = executor.get_tree_mut().poll_job() {
        executor.get_tree_mut().handle_job_result(job.run()).unwrap();
    }
    let tree = executor.get_tree().begin_migration_at_checkpoint().unwrap().unwrap();
    let build_annotation = |summary: ssc_store::BlockSummary| {
        (header.parent_header_digest, header.height) = (header.compute_digest(), 2);
        (header.block_digest, header.state_digest, header.checkpoint) =
            (Digest([2; 32]), summary.state_digest, summary.checkpoint);
        codec::encode(&header)
    };
    tree.finish_migration(build_annotation).unwrap();
    header
}

#[test]
fn a_restored_checkpoint_that_is_unreadable_after_a_repair_is_not_replaced_by_the_empty_state() {
    let (mut group, disks) = (Group::start(), [(); 4].map(|()| MemoryFileSystem::new()));
    let (now, mut restored_height) = (group.get_now(), 0);
    for (index, (replica, disk)) in group.replicas.iter_mut().zip(&disks).enumerate() {
        let (config, file_system) = (replica.config.clone(), Arc::new(disk.clone()));
        restored_height = write_restored_checkpoint(&config, disk).height;
        Replica::initialize(file_system.clone(), &config).unwrap();
        *replica = Replica::open(config, file_system, RandomSource::from_seed([index as u8 + 4; 32]), now).unwrap();
        (0..4).filter(|peer| *peer != index).for_each(|peer| replica.handle_peer_connected(now, build_id(peer)));
        let names = disk.list_files().unwrap();
        let digest = names.iter().find_map(|name| name.strip_prefix("state-")?.parse().ok()).unwrap();
        replica.handle_execution_result(now, Err(ssc_types::StateError::CorruptFile(digest).into())).unwrap();
        disk.rename_file("checkpoint", "saved").unwrap();
        disk.create_file("checkpoint").unwrap();
    }
    assert!(
        group.run_until(SECOND, |group| group.replicas.iter().all(|replica| replica.get_applied_height() == Some(0)))
    );
    for _ in 0..5 {
        let (now, request) = (group.get_now(), group.build_query(0));
        group.replicas[0].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
        group.run_until(SECOND, |_| false);
    }
    assert!(
        group
            .replicas
            .iter()
            .all(|replica| replica.get_applied_height() == Some(0) && !replica.availability.is_serving)
    );
    assert!(group.replicas.iter().all(|replica| replica.consensus.get_highest_certificate().is_none()));

    disks.iter().for_each(|disk| disk.rename_file("saved", "checkpoint").unwrap());
    assert!(group.run_until(30 * SECOND, |group| group.replicas.iter().all(|replica| replica.availability.is_serving)));
    group.commit_blocks(1, 0);
    assert!(group.get_height(0) > restored_height);
}

impl Group {
    /// Opens member `index` on `disk`, and connects it to all other members.
    fn reopen_member(&mut self, index: usize, disk: &MemoryFileSystem) {
        let (now, config) = (self.get_now(), self.replicas[index].config.clone());
        let random = RandomSource::from_seed(self.replicas[index].random.random());
        self.replicas[index] = Replica::open(config, Arc::new(disk.clone()), random, now).unwrap();
        for peer in (0..4).filter(|peer| *peer != index) {
            self.replicas[peer].handle_peer_disconnected(now, build_id(index));
            self.replicas[peer].handle_peer_connected(now, build_id(index));
            self.replicas[index].handle_peer_connected(now, build_id(peer));
        }
    }
}

/// Returns a group, its disks and its newest certified checkpoint. Only member [`TARGET`] has that checkpoint, because
/// the others have restarted just before they published it. No log starts at block 1.
fn restart_quorum_before_publication() -> (Group, [MemoryFileSystem; 4], ssc_types::CheckpointId) {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 8192, ..Limits::default() });
    let disks = [(); 4].map(|()| MemoryFileSystem::new());
    for (index, disk) in disks.iter().enumerate() {
        group.replicas[index].config.settings.log_retention_bytes = 0;
        group.replicas[index].config.settings.log.min_segment_bytes = 16 << 10;
        Replica::initialize(Arc::new(disk.clone()), &group.replicas[index].config).unwrap();
        group.reopen_member(index, disk);
    }
    assert!(group.run_until(SECOND, |group| group.replicas.iter().all(|replica| replica.availability.is_serving)));
    group.commit_blocks(60, 0);
    group.run_until(SECOND / 5, |_| false);
    let get_durable_height =
        |group: &Group, index: usize| group.replicas[index].get_status(group.get_now()).checkpoint_height;
    let (old_height, mut snapshots) =
        (get_durable_height(&group, 0), disks.each_ref().map(|disk| disk.take_snapshot()));
    while get_durable_height(&group, TARGET) == old_height {
        let (now, request) = (group.get_now(), group.build_query(0));
        group.replicas[0].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
        for _ in 0..100 {
            let current_snapshots = disks.each_ref().map(|disk| disk.take_snapshot());
            group.run_step();
            for (index, snapshot) in current_snapshots.into_iter().enumerate() {
                if get_durable_height(&group, index) == old_height {
                    snapshots[index] = snapshot;
                }
            }
        }
    }
    for (index, (disk, snapshot)) in disks.iter().zip(&snapshots).enumerate().take(TARGET) {
        disk.restore_snapshot(snapshot);
        group.reopen_member(index, disk);
        assert_eq!(group.get_height(index), old_height);
        assert!(group.replicas[index].log.is_trimmed(1));
    }
    let newest = group.replicas[TARGET].consensus.get_highest_certificate().unwrap().header.checkpoint;
    assert!(newest.height > old_height);
    (group, disks, newest)
}

#[test]
fn a_sync_keeps_a_checkpoint_from_which_only_a_replay_restores_its_target() {
    for (is_space_short, fails_at_start) in [(true, false), (true, true), (false, false), (false, true)] {
        let case = format!("is_space_short: {is_space_short}, fails_at_start: {fails_at_start}");
        let (mut group, disks, newest) = restart_quorum_before_publication();
        let certified_height = group.get_height(TARGET);
        // The only faulty member sends the manifest and no table.
        group.rewrite_message = Box::new(move |from, _, message| {
            if let PeerMessage::SyncResponse(ssc_store::SyncResponse { part, data }) = message {
                let (ssc_store::BlobPart::ChunkList(blob) | ssc_store::BlobPart::Chunk { blob, .. }) = *part;
                data.take_if(|_| from == TARGET && blob != newest.root);
            }
        });
        for (index, disk) in disks.iter().enumerate().take(TARGET) {
            disk.set_reported_size(is_space_short.then(|| disk.get_used_bytes() + (32 << 20)));
            disk.set_state_reads_failing(true);
            if fails_at_start {
                group.reopen_member(index, disk);
            } else {
                let names = disk.list_files().unwrap();
                let digest = names.iter().find_map(|name| name.strip_prefix("state-")?.parse().ok()).unwrap();
                let (now, error) = (group.get_now(), ssc_types::StateError::CorruptFile(digest));
                group.replicas[index].handle_execution_result(now, Err(error.into())).unwrap();
            }
        }
        let is_syncing = |replica: &Replica| replica.state.get_sync_progress().is_some();
        assert!(group.run_until(5 * SECOND, |group| group.replicas[..TARGET].iter().all(is_syncing)), "{case}");
        disks.iter().for_each(|disk| disk.set_state_reads_failing(false));

        let has_lost_checkpoint = |disk: &MemoryFileSystem| !ssc_store::has_readable_checkpoint(Arc::new(disk.clone()));
        let has_replayed = |group: &Group| (0..TARGET).all(|index| group.get_height(index) >= certified_height);
        for _ in 0..300 {
            let is_done = group.run_until(SECOND / 10, has_replayed);
            assert!(!disks.iter().any(has_lost_checkpoint), "{case}: a member has no checkpoint");
            if is_done {
                break;
            }
        }
        assert!(has_replayed(&group), "{case}: the members wait for the tables");
    }
}

#[test]
fn restored_members_without_a_pointer_never_start_from_the_genesis() {
    for (damaged_mask, keeps_tables) in (1..16_u32).flat_map(|mask| [(mask, true), (mask, false)]) {
        let case = format!("damaged_mask: {damaged_mask:04b}, keeps_tables: {keeps_tables}");
        let (mut group, mut restored_height) = (Group::start(), 0);
        for index in 0..4 {
            let (config, disk) = (group.replicas[index].config.clone(), MemoryFileSystem::new());
            restored_height = write_restored_checkpoint(&config, &disk).height;
            Replica::initialize(Arc::new(disk.clone()), &config).unwrap();
            let is_deleted = |name: &String| {
                damaged_mask >> index & 1 == 1 && (name == "checkpoint" || !keeps_tables && name.starts_with("state-"))
            };
            disk.list_files().unwrap().into_iter().filter(is_deleted).for_each(|name| disk.remove_file(&name).unwrap());
            group.reopen_member(index, &disk);
        }
        let is_serving = |replica: &Replica| replica.availability.is_serving;
        if damaged_mask.count_ones() <= 2 {
            let has_state = |group: &Group| (0..4).all(|index| group.get_height(index) >= restored_height);
            assert!(group.run_until(10 * SECOND, has_state), "{case}: a member lacks the restored state");
        } else {
            let has_started = |group: &Group| {
                let mut damaged = group.replicas.iter().enumerate().filter(|(index, _)| damaged_mask >> index & 1 == 1);
                damaged.any(|(_, replica)| is_serving(replica) || replica.consensus.get_certified_height() > 0)
            };
            assert!(!group.run_until(5 * SECOND, has_started), "{case}: a member runs on the empty state");
        }
        if damaged_mask.count_ones() == 1 {
            assert!(group.run_until(10 * SECOND, |group| group.replicas.iter().all(is_serving)), "{case}");
        }
    }
}

#[test]
fn a_restored_member_whose_sync_has_removed_its_pointer_keeps_its_vote() {
    let mut group = Group::start();
    let disks = [(); 4].map(|()| MemoryFileSystem::new());
    for (index, disk) in disks.iter().enumerate() {
        let config = group.replicas[index].config.clone();
        write_restored_checkpoint(&config, disk);
        Replica::initialize(Arc::new(disk.clone()), &config).unwrap();
        group.reopen_member(index, disk);
    }
    group.is_dropped = |source, destination, _| source == 3 || destination == 3;
    group.commit_blocks(3, 0);
    // The marker has the format of the pointer.
    disks[3].rename_file("checkpoint", ssc_store::SYNC_MARKER_NAME).unwrap();
    group.is_dropped = |source, destination, _| source == 2 || destination == 2;
    group.reopen_member(3, &disks[3]);
    assert!(group.run_until(10 * SECOND, |group| group.replicas[3].availability.is_serving));
    group.commit_blocks(3, 0);
}

/// Returns a group and its disks. All logs start at block 1, and all members have failed to open their checkpoint after a repair.
fn fail_checkpoint_open_after_repair() -> (Group, [MemoryFileSystem; 4]) {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 8192, ..Limits::default() });
    let disks = [(); 4].map(|()| MemoryFileSystem::new());
    for (index, disk) in disks.iter().enumerate() {
        Replica::initialize(Arc::new(disk.clone()), &group.replicas[index].config).unwrap();
        group.reopen_member(index, disk);
    }
    assert!(group.run_until(SECOND, |group| group.replicas.iter().all(|replica| replica.availability.is_serving)));
    group.commit_blocks(60, 0);
    group.run_until(SECOND / 5, |_| false);
    let now = group.get_now();
    for (replica, disk) in group.replicas.iter_mut().zip(&disks) {
        assert!(replica.log.can_replay_block(1) && replica.get_status(now).checkpoint_height > 1);
        let names = disk.list_files().unwrap();
        let digest = names.iter().find_map(|name| name.strip_prefix("state-")?.parse().ok()).unwrap();
        replica.handle_execution_result(now, Err(ssc_types::StateError::CorruptFile(digest).into())).unwrap();
        disk.rename_file("checkpoint", "saved").unwrap();
        disk.create_file("checkpoint").unwrap();
    }
    group.execution_counts = [0; 4];
    let is_state_empty = |replica: &Replica| replica.get_applied_height() == Some(0);
    assert!(group.run_until(SECOND, |group| group.replicas.iter().all(is_state_empty)));
    (group, disks)
}

#[test]
fn a_replay_from_block_1_ends_as_soon_as_the_checkpoint_is_readable_again() {
    for (error_duration_s, restarts) in [(10, false), (25, false), (25, true)] {
        let (mut group, disks) = fail_checkpoint_open_after_repair();
        let certified_height = group.replicas[0].log.get_certified_height();
        // The replay takes over a minute.
        group.execution_durations = [SECOND; 4];
        for _ in 0..1 + usize::from(restarts) {
            if restarts {
                group.running_executions.clear();
                disks.iter().enumerate().for_each(|(index, disk)| group.reopen_member(index, disk));
            }
            group.run_until(error_duration_s * SECOND, |_| false);
        }
        let replayed_height = group.get_height(0);
        assert!((1..certified_height - 15).contains(&replayed_height), "the replay is at height {replayed_height}");
        for disk in &disks {
            assert!(!ssc_store::has_readable_checkpoint(Arc::new(disk.clone())), "an older checkpoint was published");
            disk.rename_file("saved", "checkpoint").unwrap();
        }
        let has_returned = |group: &Group| (0..4).all(|index| group.get_height(index) + 15 > certified_height);
        assert!(group.run_until(2 * SECOND, has_returned), "the replay continues after {error_duration_s} s");
        group.execution_durations = [Duration::ZERO; 4];
        assert!(
            group.run_until(5 * SECOND, |group| group.replicas.iter().all(|replica| replica.availability.is_serving))
        );
        group.commit_blocks(1, 0);
    }
}

#[test]
fn a_replay_starts_at_block_1_only_if_the_checkpoint_stays_unreadable() {
    for is_permanent in [true, false] {
        let (mut group, disks) = fail_checkpoint_open_after_repair();
        let certified_height = group.replicas[0].log.get_certified_height();
        group.run_until(5 * SECOND, |_| false);
        if !is_permanent {
            disks.iter().for_each(|disk| disk.rename_file("saved", "checkpoint").unwrap());
        }
        let has_recovered = |replica: &Replica| {
            replica.availability.is_serving && replica.get_applied_height() >= Some(certified_height)
        };
        assert!(
            group.run_until(10 * SECOND, |group| group.replicas.iter().all(has_recovered)),
            "is_permanent: {is_permanent}"
        );
        let has_replayed_all_blocks = group.execution_counts.map(|count| count as Height >= certified_height);
        assert_eq!(has_replayed_all_blocks, [is_permanent; 4], "execution_counts: {:?}", group.execution_counts);
        group.run_until(SECOND / 5, |_| false);
        assert!(disks.iter().all(|disk| ssc_store::has_readable_checkpoint(Arc::new(disk.clone()))));
        group.commit_blocks(1, 0);
    }
}
