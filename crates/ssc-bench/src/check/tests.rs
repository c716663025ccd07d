//! Builds correct histories from a sequential model of Beryl, and plants one violation at a time.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_types::{GroupId, ReplicaId};

use super::ViolationKind::*;
use super::*;
use crate::history::*;
use crate::workload::{FaultKind, FaultScope, OperationKind, Population};

const PROFILES: [ServiceIndex; 2] = [0, 1];
const FEEDS: [ServiceIndex; 3] = [2, 3, 4];
const ROOM: ServiceIndex = 5;
const PAYMENTS: ServiceIndex = 6;
const PAGE: PageKey = PageKey { user: 0, page: 0 };
const INITIAL: ServiceAudit = ServiceAudit { sequence: 100, checksum: 7, balance: 1_000_000, unsettled_amount: 0 };

/// Executes operations one at a time. Each takes 50 us, and the next starts 50 us later.
struct Model {
    state: [ServiceAudit; 7],
    ids: [Vec<u64>; 7],
    pages: BTreeMap<PageKey, (u64, u64)>,
    operations: Vec<Operation>,
    faults: Vec<FaultRecord>,
}

impl Model {
    fn new() -> Self {
        Self {
            state: [INITIAL; 7],
            ids: Default::default(),
            pages: BTreeMap::new(),
            operations: vec![],
            faults: vec![],
        }
    }

    fn record_operation(&mut self, detail: Detail) -> usize {
        let intended_us = 100 * self.operations.len() as u64;
        let outcome = Outcome::Completed;
        self.operations.push(Operation {
            class: Some(0),
            intended_us,
            send_lag_us: 0,
            latency_us: 50,
            outcome,
            detail,
        });
        self.operations.len() - 1
    }

    fn apply_update(&mut self, service: ServiceIndex, id: u64) -> Step {
        let state = &mut self.state[service as usize];
        state.sequence += 1;
        state.checksum = state.checksum.wrapping_add(compute_checksum_term(state.sequence, id));
        self.ids[service as usize].push(id);
        Step { service, effect: Effect::Applied(state.sequence) }
    }

    fn run_update(&mut self, action: UpdateAction, path: &[ServiceIndex]) -> usize {
        let id = 1000 + self.operations.len() as u64;
        let steps = path.iter().map(|service| self.apply_update(*service, id)).collect();
        match action {
            UpdateAction::SetProfile(key) => drop(self.pages.insert(key, (self.state[path[0] as usize].sequence, id))),
            UpdateAction::Transfer(amount) => {
                self.state[path[0] as usize].balance -= u64::from(amount);
                self.state[path[2] as usize].balance += u64::from(amount);
            }
            UpdateAction::Chat | UpdateAction::Post { .. } => {}
        }
        self.record_operation(Detail::Update(Update { id, action, steps }))
    }

    fn run_chat(&mut self) -> usize {
        self.run_update(UpdateAction::Chat, &[PROFILES[0], ROOM])
    }

    fn run_transfer(&mut self) -> usize {
        self.run_update(UpdateAction::Transfer(30), &[PROFILES[0], PAYMENTS, PROFILES[1]])
    }

    fn run_read(&mut self, service: ServiceIndex) -> usize {
        let sequence = self.state[service as usize].sequence;
        let latest_ids = self.ids[service as usize].iter().rev().take(LATEST_ENTRY_COUNT as usize);
        let terms = latest_ids.zip((0..=sequence).rev()).map(|(id, sequence)| compute_checksum_term(sequence, *id));
        let content = if service == PROFILES[0] {
            ReadContent::Page { key: PAGE, version: self.pages.get(&PAGE).copied() }
        } else {
            ReadContent::Entries { count: terms.clone().count() as u8, checksum: terms.fold(0, u64::wrapping_add) }
        };
        self.record_operation(Detail::Read(Read { service, sequence, content }))
    }

    fn run_random_operations(&mut self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..500 {
            match random.random_range(0..6) {
                0 => self.run_update(UpdateAction::SetProfile(PAGE), &PROFILES[..1]),
                1 => self.run_chat(),
                2 => self.run_update(UpdateAction::Post { reported_count: Some(2) }, &FEEDS),
                3 => self.run_transfer(),
                _ => self.run_read([PROFILES[0], FEEDS[1], ROOM][random.random_range(0..3)]),
            };
        }
    }

    fn get_update(&mut self, index: usize) -> &mut Update {
        let Detail::Update(update) = &mut self.operations[index].detail else { panic!("{index} is not an update") };
        update
    }

    fn get_read(&mut self, index: usize) -> &mut Read {
        let Detail::Read(read) = &mut self.operations[index].detail else { panic!("{index} is not a read") };
        read
    }

    fn set_effects(&mut self, index: usize, effect: Effect) {
        self.get_update(index).steps.iter_mut().for_each(|step| step.effect = effect);
    }

    /// Distributes the operations over `shard_count` histories.
    fn build_histories(&self, shard_count: u32) -> Vec<History> {
        let run = RunDescription {
            id: 1,
            shard_count,
            group_sizes: vec![4, 4],
            population: Population { users: 3, profiles: 2, feeds: 3, rooms: 1, payments: 1, ..Population::default() },
            name_prefix: "beryl".into(),
            service_groups: [0, 0, 0, 0, 0, 1, 0].map(GroupId).to_vec(),
            phase_durations_us: vec![1_000_000],
            classes: vec![ClassDescription { phase_index: 0, kind: OperationKind::Chat, name: None }],
        };
        let build_history = |shard_index| History {
            header: HistoryHeader {
                run: run.clone(),
                shard_index,
                initial_state: vec![INITIAL; 7],
                final_state: self.state.map(Some).to_vec(),
                phase_usage: vec![PhaseUsage::default()],
                faults: self.faults.clone(),
                ..HistoryHeader::default()
            },
            operations: self.operations.iter().skip(shard_index as usize).step_by(shard_count as usize).collect(),
        };
        (0..shard_count).map(build_history).collect()
    }

    fn find_violations(&self) -> Vec<ViolationKind> {
        find_violations(&self.build_histories(1))
    }
}

fn find_violations(histories: &[History]) -> Vec<ViolationKind> {
    check_histories(histories).unwrap().violation_counts.into_keys().collect()
}

/// Returns a model with a correct history, to which a test appends.
fn build_model() -> Model {
    let mut model = Model::new();
    model.run_random_operations(1);
    model
}

#[test]
fn correct_histories_pass_whole_merged_and_in_parts() {
    for seed in 0..20 {
        let mut model = Model::new();
        model.run_random_operations(seed);
        assert_eq!(model.find_violations(), []);
        let histories = model.build_histories(3);
        assert_eq!(find_violations(&histories), []);
        assert_eq!(find_violations(&histories[1..2]), []);
        assert!(!check_histories(&histories[1..]).unwrap().is_complete);
    }
}

#[test]
fn unknown_outcomes_pass_whether_or_not_they_ran() {
    let mut model = build_model();
    for index in (0..500).step_by(3) {
        if matches!(model.operations[index].detail, Detail::Update(_)) {
            model.set_effects(index, Effect::Unknown);
        }
    }
    let state = model.state;
    let index = model.run_transfer();
    model.set_effects(index, Effect::Unknown);
    assert_eq!(model.find_violations(), []);
    model.state = state;
    assert_eq!(model.find_violations(), []);
}

#[test]
fn an_unknown_outcome_explains_only_one_execution() {
    let mut model = build_model();
    let index = model.run_chat();
    model.set_effects(index, Effect::Unknown);
    model.apply_update(ROOM, 1000 + index as u64);
    assert_eq!(model.find_violations(), [ExtraExecution]);
}

#[test]
fn lost_last_update_is_caught() {
    let mut model = build_model();
    let state = model.state;
    model.run_chat();
    model.state[ROOM as usize] = state[ROOM as usize];
    assert_eq!(model.find_violations(), [LostUpdate]);
}

#[test]
fn lost_update_is_caught_after_later_updates_reuse_its_number() {
    let mut model = build_model();
    let state = model.state;
    model.run_chat();
    model.state = state;
    model.run_chat();
    assert!(model.find_violations().contains(&LostUpdate));
}

#[test]
fn lost_update_that_only_a_read_showed_is_caught() {
    let mut model = build_model();
    let state = model.state;
    let index = model.run_chat();
    model.set_effects(index, Effect::Unknown);
    let read = model.run_read(ROOM);
    model.state = state;
    assert_eq!(model.find_violations(), [LostUpdate]);
    // A read of the final audit follows the final state, so the update may have run in between.
    model.operations[read].class = None;
    assert_eq!(model.find_violations(), []);
}

#[test]
fn duplicate_execution_is_caught_also_across_shards() {
    let mut model = build_model();
    let index = model.run_chat();
    model.apply_update(ROOM, 1000 + index as u64);
    model.run_random_operations(2);
    assert_eq!(model.find_violations(), [ExtraExecution]);
    assert_eq!(find_violations(&model.build_histories(3)), [ExtraExecution]);
}

#[test]
fn duplicate_in_exchange_for_a_lost_update_is_caught() {
    let mut model = build_model();
    let first = model.run_chat();
    let state = model.state;
    model.run_chat();
    model.state[ROOM as usize] = state[ROOM as usize];
    model.apply_update(ROOM, 1000 + first as u64);
    assert_eq!(model.find_violations(), [WrongChecksum]);
}

#[test]
fn execution_of_a_rejected_call_is_caught() {
    for step_index in [0, 1] {
        let mut model = build_model();
        let index = model.run_chat();
        model.get_update(index).steps[step_index].effect = Effect::NotApplied;
        assert_eq!(model.find_violations(), [ExtraExecution]);
    }
}

#[test]
fn second_response_is_caught() {
    let mut model = build_model();
    let index = model.run_chat();
    model.operations.push(model.operations[index].clone());
    model.set_effects(index, Effect::NotApplied);
    assert_eq!(model.find_violations(), [ResponseCount]);
}

#[test]
fn missing_delivery_response_is_caught() {
    let mut model = build_model();
    model.run_update(UpdateAction::Post { reported_count: Some(1) }, &FEEDS);
    assert_eq!(model.find_violations(), [ResponseCount]);
}

#[test]
fn reordered_calls_are_caught_only_within_one_pair() {
    for (second_caller, expected) in [(PROFILES[0], vec![CallOrder]), (PROFILES[1], vec![])] {
        let mut model = build_model();
        let indices = [PROFILES[0], second_caller].map(|profile| model.run_update(UpdateAction::Chat, &[profile]));
        for index in indices.into_iter().rev() {
            let step = model.apply_update(ROOM, 1000 + index as u64);
            model.get_update(index).steps.push(step);
            model.operations[index].latency_us = 1000;
        }
        assert_eq!(model.find_violations(), expected);
    }
}

#[test]
fn stale_read_is_caught_unless_it_overlaps_the_update() {
    let mut model = build_model();
    let (read, chat) = (model.run_read(ROOM), model.run_chat());
    model.operations[read].intended_us += 200;
    assert_eq!(model.find_violations(), [StaleRead]);
    model.operations[chat].latency_us = 120;
    assert_eq!(model.find_violations(), []);
}

#[test]
fn read_that_is_older_than_an_earlier_read_is_caught() {
    let mut model = build_model();
    let (old_read, chat) = (model.run_read(ROOM), model.run_chat());
    model.run_read(ROOM);
    model.operations[chat].latency_us = 10_000;
    model.operations[old_read].intended_us += 300;
    assert_eq!(model.find_violations(), [StaleRead]);
}

#[test]
fn update_that_is_ordered_before_an_acknowledged_one_is_caught() {
    let mut model = build_model();
    let first = model.run_update(UpdateAction::Chat, &[ROOM]);
    model.run_update(UpdateAction::Chat, &[ROOM]);
    model.operations[first].intended_us += 200;
    assert_eq!(model.find_violations(), [UpdateOrder]);
}

#[test]
fn wrong_entries_are_caught() {
    for (count_change, checksum_change) in [(0, 1), (1, 0)] {
        let mut model = build_model();
        let index = model.run_read(ROOM);
        let ReadContent::Entries { count, checksum } = &mut model.get_read(index).content else { unreachable!() };
        (*count, *checksum) = (*count - count_change, *checksum ^ checksum_change);
        assert_eq!(model.find_violations(), [WrongContent]);
    }
}

#[test]
fn overwritten_missing_or_foreign_page_is_caught() {
    let previous = build_model().pages[&PAGE];
    for version in [Some(previous), None, Some((1, 1)), Some((10_000, 1))] {
        let mut model = build_model();
        model.run_update(UpdateAction::SetProfile(PAGE), &PROFILES[..1]);
        let index = model.run_read(PROFILES[0]);
        model.get_read(index).content = ReadContent::Page { key: PAGE, version };
        assert_eq!(model.find_violations(), [WrongContent], "{version:?}");
    }
}

#[test]
fn corrupt_payload_is_caught() {
    let mut model = build_model();
    model.record_operation(Detail::InvalidReply { service: ROOM, message: "entry 3 is corrupt".into() });
    let verdict = check_histories(&model.build_histories(1)).unwrap();
    assert_eq!(verdict.examples[0].message, "beryl/room/0 in group 1: entry 3 is corrupt");
}

#[test]
fn created_destroyed_or_unsettled_money_is_caught() {
    for (balance_change, unsettled_amount) in [(1, 0), (-1, 0), (0, 1)] {
        let mut model = build_model();
        model.state[1].balance = model.state[1].balance.wrapping_add_signed(balance_change);
        model.state[1].unsettled_amount = unsettled_amount;
        assert_eq!(model.find_violations(), [MoneyNotConserved]);
    }
}

#[test]
fn missing_refund_is_caught() {
    let mut model = build_model();
    let state = model.state;
    let index = model.run_transfer();
    model.get_update(index).steps[2].effect = Effect::NotApplied;
    model.state[1] = state[1];
    assert_eq!(model.find_violations(), [MoneyNotConserved]);
    model.state[0].balance = state[0].balance;
    assert_eq!(model.find_violations(), []);
}

#[test]
fn commit_without_quorum_is_caught() {
    for (failed_count, expected) in [(1, vec![]), (2, vec![CommitWithoutQuorum])] {
        let mut model = build_model();
        model.operations.iter_mut().for_each(|operation| operation.intended_us += FAULT_DELAY_US);
        let replicas = (0..failed_count).map(|member| ReplicaId { group: GroupId(1), member }).collect();
        let (kind, scope) = (FaultKind::Kill, FaultScope::Quorum);
        let (start_us, injected_us, repair_us) = (0, 100, FAULT_DELAY_US + 40_000);
        model.faults.push(FaultRecord {
            kind,
            scope,
            replicas,
            start_us,
            injected_us,
            repair_us,
            serving_us: None,
            sync: None,
        });
        assert_eq!(model.find_violations(), expected);
    }
}

#[test]
fn commit_without_quorum_is_caught_while_two_faults_overlap() {
    for (first_repair_us, expected) in [(90, vec![]), (FAULT_DELAY_US + 40_000, vec![CommitWithoutQuorum])] {
        let mut model = build_model();
        model.operations.iter_mut().for_each(|operation| operation.intended_us += FAULT_DELAY_US);
        for (member, injected_us, repair_us) in [(0, 50, first_repair_us), (1, 100, FAULT_DELAY_US + 40_000)] {
            let (kind, scope, replicas) =
                (FaultKind::Kill, FaultScope::Leader, vec![ReplicaId { group: GroupId(1), member }]);
            model.faults.push(FaultRecord {
                kind,
                scope,
                replicas,
                start_us: 0,
                injected_us,
                repair_us,
                serving_us: None,
                sync: None,
            });
        }
        assert_eq!(model.find_violations(), expected);
    }
}

#[test]
fn missing_audit_fails_the_run() {
    let mut histories = build_model().build_histories(1);
    histories[0].header.final_state[0] = None;
    assert_eq!(find_violations(&histories), [AuditFailed]);
}

#[test]
fn histories_of_different_runs_or_repeated_shards_are_an_error() {
    let mut histories = build_model().build_histories(2);
    let error = check_histories(&[histories[0].clone(), histories[0].clone()]).unwrap_err();
    assert_eq!(error.to_string(), "the history of shard 0 is given twice");
    histories[1].header.run.id = 2;
    assert!(check_histories(&histories).unwrap_err().to_string().contains("different runs"));
}

#[test]
fn history_file_round_trips_and_damage_is_an_error() {
    let (model, file) = (build_model(), tempfile::NamedTempFile::new().unwrap());
    let history = model.build_histories(1).remove(0);
    history.write_file(file.reopen().unwrap()).unwrap();
    let loaded = History::load_file(file.path()).unwrap();
    assert_eq!(loaded.header, history.header);
    assert_eq!(loaded.operations.iter_operations().collect::<Vec<_>>(), model.operations);

    let bytes = std::fs::read(file.path()).unwrap();
    let mut flipped = bytes.clone();
    flipped[bytes.len() / 2] ^= 1;
    for (damaged, expected) in [
        (&bytes[..bytes.len() - 40], "truncated"),
        (&flipped[..], "corrupt"),
        (&bytes.repeat(2)[..], "bytes follow its last frame"),
        (b"seed = 1", "does not start with"),
    ] {
        std::fs::write(file.path(), damaged).unwrap();
        let error = format!("{:#}", History::load_file(file.path()).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}
