//! Which records a history accepts, and that their order does not matter.

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use ssc_crypto::*;
use ssc_types::*;

struct Fixture {
    genesis: Registry,
    history: RegistryHistory,
    operators: Vec<SigningKey>,
    shares: Vec<Vec<GroupKeyShare>>,
}

impl Fixture {
    fn new() -> Self {
        let (mut genesis, keys) = deal_cluster(&[4, 7], |id| format!("host{id}:1"), [1; 32]);
        let operators = Vec::from_iter((1..=4).map(|seed| SigningKey::from_seed([seed; 32])));
        genesis.operators = Operators::new(operators.iter().map(SigningKey::get_public_key));
        let shares = keys.into_iter().map(|keys| keys.into_iter().map(|keys| keys.group_share).collect()).collect();
        Self { history: genesis.clone().into(), genesis, operators, shares }
    }

    fn sign_change(&self, change: RegistryChange) -> RegistryRecord {
        sign_changes(self.history.get_registry(), vec![change], &self.operators[..3])
    }

    fn apply_change(&mut self, change: RegistryChange) {
        assert_eq!(self.history.add_record(self.sign_change(change)), Ok(true));
    }

    fn hand_over(&mut self, group: u16) {
        let (shares, seed) = (&mut self.shares[usize::from(group)], self.history.get_records().len() as u8);
        let (key, next_shares) = deal_group_key(shares.len(), [seed; 32]);
        let record = sign_handover(self.history.get_registry(), GroupId(group), key, shares);
        assert_eq!(self.history.add_record(record), Ok(true));
        *shares = next_shares;
    }
}

fn build_grant(namespace: &str) -> RegistryChange {
    RegistryChange::SetNamespace { namespace: namespace.into(), keys: vec![PublicKey([7; 32])] }
}

fn build_replacement(group: u16, epoch: Epoch, members: &[(MemberIndex, u8)]) -> RegistryChange {
    let build_entry = |&(index, key): &(MemberIndex, u8)| Replacement {
        index,
        member: Member { key: PublicKey([key; 32]), address: format!("new{key}:1") },
    };
    RegistryChange::ReplaceMembers {
        group: GroupId(group),
        epoch,
        replacements: members.iter().map(build_entry).collect(),
    }
}

#[test]
fn an_update_needs_a_threshold_of_current_operators_and_the_next_version() {
    let mut fixture = Fixture::new();
    let (registry, operators) = (fixture.genesis.clone(), fixture.operators.clone());
    let unknown_key = SigningKey::from_seed([9; 32]);
    let mut refuse = |registry: &Registry, keys: &[SigningKey]| {
        fixture.history.add_record(sign_changes(registry, vec![build_grant("a")], keys)).unwrap_err()
    };
    assert_eq!(refuse(&registry, &operators[..2]), RecordError::BelowThreshold { actual: 2, threshold: 3 });
    assert_eq!(
        refuse(&registry, &[operators[0].clone(), operators[1].clone(), unknown_key.clone()]),
        RecordError::UnknownOperator(unknown_key.get_public_key())
    );
    assert!(matches!(
        refuse(&Registry { version: 2, ..registry.clone() }, &operators),
        RecordError::WrongVersion { .. }
    ));
    let fork = Registry { update_digest: Digest([1; 32]), ..registry.clone() };
    assert!(matches!(refuse(&fork, &operators), RecordError::WrongParent { .. }));
    let other_cluster = Registry { cluster: ClusterId([1; 16]), ..registry.clone() };
    assert!(matches!(refuse(&other_cluster, &operators), RecordError::WrongCluster(_)));

    let RegistryRecord::Update(mut altered) = fixture.sign_change(build_grant("a")) else { unreachable!() };
    altered.update.changes = vec![build_grant("b")];
    let result = fixture.history.add_record(RegistryRecord::Update(altered));
    assert!(matches!(result, Err(RecordError::InvalidSignature(_))));
    let large = fixture.sign_change(RegistryChange::SetMonitors { keys: vec![PublicKey::default(); 1024] });
    assert!(matches!(fixture.history.add_record(large), Err(RecordError::TooLarge(_))));
    let early = fixture.sign_change(build_replacement(0, 1, &[]));
    assert_eq!(fixture.history.add_record(early), Err(RecordError::WrongEpoch(GroupId(0), 1)));
    assert_eq!(**fixture.history.get_registry(), registry);

    let rotation = fixture.sign_change(RegistryChange::SetOperators(Operators::new([unknown_key.get_public_key()])));
    assert_eq!([rotation.clone(), rotation].map(|record| fixture.history.add_record(record)), [Ok(true), Ok(false)]);
    let result = fixture.history.add_record(fixture.sign_change(build_grant("a")));
    assert!(matches!(result, Err(RecordError::UnknownOperator(_))));

    let mut immutable = RegistryHistory::from(Registry { operators: Operators::default(), ..registry.clone() });
    assert_eq!(
        immutable.add_record(sign_changes(&registry, vec![build_grant("a")], &[])),
        Err(RecordError::NoOperators)
    );
}

#[test]
fn at_most_f_staying_members_are_excused_until_the_handover() {
    let mut fixture = Fixture::new();
    let replacement = build_replacement(1, 0, &[(3, 50)]).find_member_change().unwrap();
    let build_change = |members: &[MemberIndex]| {
        let excused_members = members.iter().copied().collect();
        RegistryChange::ChangeMembers(MemberChange { excused_members, ..replacement.clone() })
    };
    let check =
        |members| RegistryUpdate::new(&fixture.genesis, vec![build_change(members)]).check_changes(&fixture.genesis);
    assert_eq!(check(&[0, 1, 2]), Err(RegistryError::ExcusedCount(GroupId(1), 2)));
    assert_eq!(check(&[3]), Err(RegistryError::ExcusedMember(ReplicaId { group: GroupId(1), member: 3 })));
    assert_eq!(check(&[7]), Err(RegistryError::ExcusedMember(ReplicaId { group: GroupId(1), member: 7 })));
    // A signed update that skipped the check changes nothing.
    fixture.apply_change(build_change(&[0, 1, 2]));
    assert_eq!(fixture.history.get_registry().groups, fixture.genesis.groups);
    fixture.apply_change(build_change(&[0, 6]));
    assert_eq!(fixture.history.get_registry().groups[1].excused_members, [0, 6].into());
    fixture.hand_over(1);
    assert!(fixture.history.get_registry().groups[1].excused_members.is_empty());
}

#[test]
fn a_resize_keeps_a_correct_holder_of_the_last_block() {
    let build_member = |seed: u8| Member { key: PublicKey([seed; 32]), address: String::new() };
    let mut permitted = Vec::new();
    for (member_count, next_count) in GROUP_SIZES.into_iter().flat_map(|size| GROUP_SIZES.map(|next| (size, next))) {
        let group = Group::new(PublicKey::default(), (0..member_count as u8).map(build_member).collect());
        let is_permitted = |replaced_count: &usize| {
            let indices = (0..*replaced_count).chain(member_count..next_count).map(|index| index as u8);
            let replacements = indices.map(|index| Replacement { index, member: build_member(100 + index) }).collect();
            let change =
                MemberChange { member_count: Some(next_count as u8), replacements, ..MemberChange::new(GroupId(0), 0) };
            group.clone().apply_member_change(&change).is_ok()
        };
        let max_replaced_count = (0..=member_count.min(next_count)).rfind(is_permitted);
        permitted.extend(max_replaced_count.map(|count| (member_count, next_count, count)));
    }
    #[rustfmt::skip]
    let expected = [
        (1, 1, 0), (4, 4, 1), (4, 7, 0), (7, 4, 0), (7, 7, 2), (7, 10, 1), (7, 13, 0), (10, 7, 1), (10, 10, 3), (10, 13, 2),
        (13, 7, 0), (13, 10, 2), (13, 13, 4),
    ];
    assert_eq!(permitted, expected);
}

#[test]
fn a_handover_to_another_size_needs_an_update_that_names_that_size() {
    let (mut fixture, group) = (Fixture::new(), GroupId(1));
    fixture.apply_change(build_replacement(1, 0, &[]));
    let mut forged = Registry::clone(fixture.history.get_registry());
    forged.groups[1].next_members.as_mut().unwrap().truncate(4);
    let handover = sign_handover(&forged, group, PublicKey([5; 32]), &fixture.shares[1]);
    assert_eq!(fixture.history.add_record(handover.clone()), Err(RecordError::UnauthorizedHandover(group, 0)));
    let resize = MemberChange { member_count: Some(4), ..MemberChange::new(group, 0) };
    fixture.apply_change(RegistryChange::ChangeMembers(resize));
    assert_eq!(fixture.history.add_record(handover), Ok(true));
    assert_eq!(fixture.history.get_registry().groups[1].members, fixture.genesis.groups[1].members[..4]);
}

#[test]
fn a_handover_needs_the_key_of_the_epoch_that_it_ends() {
    let mut fixture = Fixture::new();
    let (old_shares, group) = (fixture.shares[0].clone(), GroupId(0));
    fixture.apply_change(build_replacement(0, 0, &[]));
    fixture.hand_over(0);
    let mut refuse = |shares: &[GroupKeyShare], alter: fn(&mut Header)| {
        let mut record = sign_handover(fixture.history.get_registry(), group, PublicKey([5; 32]), shares);
        let RegistryRecord::Handover(_, certificate) = &mut record else { unreachable!() };
        alter(&mut certificate.header);
        fixture.history.add_record(record).unwrap_err()
    };
    let shares = &fixture.shares[0];
    assert!(matches!(refuse(&old_shares, |_| ()), RecordError::InvalidSignature(_)));
    assert!(matches!(refuse(&fixture.shares[1], |_| ()), RecordError::InvalidSignature(_)));
    let replace_member = |header: &mut Header| header.handover.as_mut().unwrap().members[0].key = PublicKey([6; 32]);
    assert!(matches!(refuse(shares, replace_member), RecordError::InvalidSignature(_)));
    assert_eq!(refuse(shares, |header| header.handover = None), RecordError::MissingHandover);
    assert_eq!(refuse(shares, |header| header.epoch = 2), RecordError::WrongEpoch(group, 2));
}

#[test]
fn a_handover_needs_an_update_that_names_its_members() {
    let mut fixture = Fixture::new();
    let (genesis, group, shares) = (fixture.genesis.clone(), GroupId(0), fixture.shares[0].clone());
    let sign_members = |key: PublicKey| {
        let mut registry = genesis.clone();
        registry.groups[0].members[1].key = key;
        sign_handover(&registry, group, genesis.groups[0].key, &shares)
    };
    let refusal = Err(RecordError::UnauthorizedHandover(group, 0));
    assert_eq!(fixture.history.add_record(sign_members(genesis.groups[0].members[1].key)), refusal);
    fixture.apply_change(build_replacement(0, 0, &[(1, 1)]));
    fixture.apply_change(build_replacement(1, 0, &[(1, 2)]));
    // A replica whose key another group has claimed would stop as unlisted.
    for foreign_key in [genesis.groups[1].members[0].key, PublicKey([2; 32])] {
        assert_eq!(fixture.history.add_record(sign_members(foreign_key)), refusal);
    }

    // The group may have handed over before it learned of the cancellation.
    fixture.apply_change(RegistryChange::CancelReplacement { group, epoch: 0 });
    let exported = RegistryHistory::from(fixture.history.get_registry().clone());
    for mut history in [fixture.history, exported] {
        assert_eq!(history.add_record(sign_members(PublicKey([1; 32]))), Ok(true));
        let second = sign_handover(history.get_registry(), group, PublicKey([5; 32]), &shares);
        assert_eq!(history.add_record(second), Err(RecordError::UnauthorizedHandover(group, 1)));
    }
}

#[test]
fn trusted_handovers_apply_at_once_and_become_records_after_their_updates() {
    let mut fixture = Fixture::new();
    for epoch in 0..3 {
        fixture.apply_change(build_replacement(0, epoch, &[(0, 100)]));
        fixture.apply_change(build_replacement(0, epoch, &[(1, epoch as u8)]));
        fixture.hand_over(0);
    }
    let [mut restored, mut copy] = [(); 2].map(|()| RegistryHistory::from(fixture.genesis.clone()));
    for certificate in fixture.history.iter_handovers(GroupId(0)) {
        assert_eq!(restored.add_trusted_handover(GroupId(0), certificate.clone()), Ok(true));
    }
    assert!(copy.merge(&restored) && !copy.merge(&restored) && copy.get_records().is_empty());
    for _ in 0..2 {
        assert!(copy.iter_handovers(GroupId(0)).eq(fixture.history.iter_handovers(GroupId(0))));
        assert_eq!(copy.get_registry().groups, fixture.history.get_registry().groups);
        copy.merge(&fixture.history);
    }
    assert_eq!(copy.get_records(), fixture.history.get_records());
}

#[test]
fn records_of_a_second_chain_are_not_selected() {
    let [mut fixture, mut fork] = [(); 2].map(|()| Fixture::new());
    [&mut fixture, &mut fork].into_iter().for_each(|side| side.apply_change(build_replacement(0, 0, &[])));
    fixture.hand_over(0);
    fork.apply_change(build_grant("a"));
    fork.hand_over(0);
    fork.apply_change(build_replacement(0, 1, &[]));
    fork.hand_over(0);
    fork.apply_change(build_grant("b"));
    let records = fork.history.get_records();
    let selected = fixture.history.select_valid_records(records.iter(), 3);
    assert_eq!(selected, [1, 3, 5].map(|index| records[index].clone()));
}

#[test]
fn changes_are_checked_before_they_are_signed() {
    let registry = Fixture::new().genesis;
    let check = |change| RegistryUpdate::new(&registry, vec![change]).check_changes(&registry);
    assert_eq!(check(build_replacement(1, 0, &[(0, 1), (6, 2)])), Ok(()));
    assert_eq!(check(build_replacement(0, 0, &[(0, 1), (1, 2)])), Err(RegistryError::NextMembers(GroupId(0), 1)));
    assert_eq!(check(build_replacement(0, 0, &[(4, 1)])), Err(RegistryError::MemberIndices(GroupId(0))));
    assert!(matches!(check(build_replacement(1, 0, &[(0, 1), (6, 1)])), Err(RegistryError::DuplicateKey(_))));
    assert_eq!(check(build_replacement(2, 0, &[])), Err(RegistryError::UnknownEpoch(GroupId(2), 0)));
    assert!(matches!(check(build_grant("No Name")), Err(RegistryError::Namespace(_))));
    for operators in [Operators::default(), Operators { threshold: 1, ..registry.operators.clone() }] {
        assert!(matches!(check(RegistryChange::SetOperators(operators)), Err(RegistryError::Operators { .. })));
    }
    assert!(matches!(check(RegistryChange::ActivateProtocol { version: 0 }), Err(RegistryError::Upgrade(_))));
}

#[test]
fn any_two_updates_have_at_least_two_common_signers() {
    let registry = Fixture::new().genesis;
    for key_count in 2..=MAX_OPERATOR_COUNT as u8 {
        let default = Operators::new((1..=key_count).map(|index| PublicKey([index; 32])));
        assert!(3 * default.threshold > 2 * key_count);
        for threshold in 0..=key_count {
            let change = RegistryChange::SetOperators(Operators { threshold, ..default.clone() });
            let is_accepted = RegistryUpdate::new(&registry, vec![change]).check_changes(&registry).is_ok();
            assert_eq!(is_accepted, 2 * threshold >= key_count + 2, "{threshold} of {key_count}");
            assert!(is_accepted || threshold < default.threshold, "{threshold} of {key_count}");
        }
    }
}

#[test]
fn every_order_of_the_records_gives_the_same_registry() {
    let mut fixture = Fixture::new();
    let build_move = |epoch, key, address: &str| RegistryChange::SetAddress {
        group: GroupId(0),
        epoch,
        key,
        address: address.into(),
    };
    let survivor = fixture.genesis.groups[0].members[0].key;
    fixture.apply_change(build_replacement(0, 0, &[(1, 1)]));
    fixture.apply_change(build_replacement(1, 0, &[(2, 2), (3, 3)]));
    // The operators sign these before they learn of the handover.
    let late_changes = [build_move(0, survivor, "moved:1"), build_move(0, PublicKey([1; 32]), "moved:2")];
    fixture.hand_over(0);
    late_changes.into_iter().for_each(|change| fixture.apply_change(change));
    fixture.hand_over(1);
    fixture.apply_change(RegistryChange::CancelReplacement { group: GroupId(1), epoch: 0 });
    fixture.apply_change(build_replacement(0, 1, &[(1, 4)]));
    fixture.hand_over(0);
    fixture.apply_change(build_replacement(0, 1, &[(2, 5)]));
    let expected = fixture.history.get_registry();
    assert_eq!(
        Vec::from_iter(expected.groups.iter().map(|group| (group.epoch, &group.next_members))),
        [(2, &None), (1, &None)]
    );
    assert_eq!([0, 1].map(|index| &expected.groups[0].members[index].address), ["moved:1", "new4:1"]);

    let (records, mut random) = (fixture.history.get_records(), ChaCha20Rng::seed_from_u64(1));
    for _ in 0..100 {
        let mut history = RegistryHistory::from(fixture.genesis.clone());
        while history.get_records().len() < records.len() {
            let _ = history.add_record(records[random.next_u32() as usize % records.len()].clone());
        }
        assert_eq!(history.get_registry(), expected);
        let mut copy = RegistryHistory::from(fixture.genesis.clone());
        assert!(copy.merge(&history) && !copy.merge(&fixture.history));
        assert_eq!(copy.get_registry(), expected);
    }
}

#[test]
fn genesis_of_an_added_group_has_only_the_handovers_that_its_updates_require() {
    let (mut fixture, added_group) = (Fixture::new(), GroupId(2));
    let rotate_key = |fixture: &mut Fixture, group: u16| {
        let epoch = fixture.history.get_position().get_epoch(GroupId(group));
        fixture.apply_change(RegistryChange::ReplaceMembers { group: GroupId(group), epoch, replacements: Vec::new() });
        fixture.hand_over(group);
    };
    [0, 1, 0].into_iter().for_each(|group| rotate_key(&mut fixture, group));
    let (dealt, mut keys) = deal_cluster(&[4], |id| format!("added{id}:1"), [2; 32]);
    let Group { key, members, .. } = &dealt.groups[0];
    let build_change =
        |group, members: &[Member]| RegistryChange::AddGroup { group, key: *key, members: members.into() };
    for (change, expected_error) in [
        (build_change(GroupId(3), members), RegistryError::GroupOrder(GroupId(3), 2)),
        (build_change(added_group, &members[..3]), RegistryError::GroupSize(added_group, 3)),
        (
            build_change(added_group, &fixture.genesis.groups[0].members),
            RegistryError::DuplicateKey(ReplicaId { group: added_group, member: 0 }),
        ),
    ] {
        let registry = fixture.history.get_registry();
        assert_eq!(RegistryUpdate::new(registry, vec![change]).check_changes(registry), Err(expected_error));
    }
    assert!(fixture.history.build_genesis(added_group).is_none());
    fixture.apply_change(build_change(added_group, members));
    fixture.shares.push(keys.remove(0).into_iter().map(|keys| keys.group_share).collect());
    let genesis = fixture.history.build_genesis(added_group).unwrap();
    assert_eq!(
        *genesis.get_history().get_position(),
        RegistryPosition { version: 5, epochs: [(GroupId(0), 1)].into() }
    );
    assert_eq!([0, Slot::MAX].map(|slot| genesis.route_slot(slot)), [GroupId(0), GroupId(1)]);

    [2, 1].into_iter().for_each(|group| rotate_key(&mut fixture, group));
    let mut other = RegistryHistory::from(genesis.clone());
    other.merge(&fixture.history);
    assert_eq!(other.get_registry(), fixture.history.get_registry());
    for history in [other, fixture.history] {
        assert_eq!(
            history.build_genesis(added_group).unwrap().get_history().get_records(),
            genesis.get_history().get_records()
        );
        assert_eq!(history.get_first_key(added_group), Some(*key));
    }
}

fn build_upgrade(group: u16, epoch: Epoch, protocol_version: u32) -> Vec<RegistryChange> {
    let release = Release { protocol_version, fingerprint: "00".into() };
    vec![build_replacement(group, epoch, &[]), RegistryChange::UpgradeGroup { group: GroupId(group), epoch, release }]
}

#[test]
fn groups_take_one_version_at_a_time_and_added_ones_start_with_the_activated_one() {
    let mut fixture = Fixture::new();
    let apply_changes = |fixture: &mut Fixture, changes: Vec<RegistryChange>| {
        let registry = fixture.history.get_registry().clone();
        RegistryUpdate::new(&registry, changes.clone()).check_changes(&registry).map_err(|error| error.to_string())?;
        fixture.history.add_record(sign_changes(&registry, changes, &fixture.operators[..3])).unwrap();
        Ok::<_, String>(())
    };
    let activation = RegistryChange::ActivateProtocol { version: 6 };
    let with_new_member = vec![build_replacement(0, 0, &[(1, 9)]), build_upgrade(0, 0, 6).remove(1)];
    assert!(apply_changes(&mut fixture, with_new_member).unwrap_err().contains("keeps all members"));
    assert!(
        apply_changes(&mut fixture, build_upgrade(0, 0, 7)).unwrap_err().contains("cannot take protocol version 7")
    );
    apply_changes(&mut fixture, build_upgrade(0, 0, 6)).unwrap();
    fixture.hand_over(0);
    assert!(apply_changes(&mut fixture, build_upgrade(0, 1, 7)).unwrap_err().contains("version 5 is activated"));
    assert_eq!(
        apply_changes(&mut fixture, vec![activation.clone()]),
        Err("group 1 still runs protocol version 5".into())
    );
    apply_changes(&mut fixture, build_upgrade(1, 0, 6)).unwrap();
    fixture.hand_over(1);
    let Group { key, members, .. } = deal_cluster(&[1], |_| "added:1".into(), [2; 32]).0.groups.remove(0);
    apply_changes(&mut fixture, vec![activation, RegistryChange::AddGroup { group: GroupId(2), key, members }])
        .unwrap();
    // The genesis lacks the handovers of the other groups.
    assert_eq!(fixture.history.build_genesis(GroupId(2)).unwrap().get_group_version(GroupId(2)), 6);
    apply_changes(&mut fixture, build_upgrade(0, 1, 7)).unwrap();
}

#[test]
fn only_the_certificate_decides_whether_a_cancelled_upgrade_has_happened() {
    let mut fixture = Fixture::new();
    let sign_next_handover = |fixture: &Fixture, registry: &Registry| {
        sign_handover(registry, GroupId(0), PublicKey([5; 32]), &fixture.shares[0])
    };
    fixture.apply_change(build_replacement(0, 0, &[]));
    let rotation = sign_next_handover(&fixture, fixture.history.get_registry());
    let (mut earlier_history, registry) = (fixture.history.clone(), fixture.history.get_registry().clone());
    fixture.history.add_record(sign_changes(&registry, build_upgrade(0, 0, 6), &fixture.operators[..3])).unwrap();
    let upgrade = sign_next_handover(&fixture, fixture.history.get_registry());
    assert_eq!(earlier_history.add_record(upgrade.clone()), Err(RecordError::UnauthorizedHandover(GroupId(0), 0)));
    let cancellation = fixture.sign_change(RegistryChange::CancelReplacement { group: GroupId(0), epoch: 0 });
    for (handover, expected_version) in [(rotation, 5), (upgrade, 6)] {
        let [first, second] = [[&handover, &cancellation], [&cancellation, &handover]].map(|records| {
            let mut history = fixture.history.clone();
            records.into_iter().for_each(|record| assert_eq!(history.add_record(record.clone()), Ok(true)));
            history.get_registry().clone()
        });
        assert_eq!(first, second);
        assert_eq!((first.get_group_version(GroupId(0)), &first.groups[0].next_release), (expected_version, &None));
    }
}

fn build_closure(group: u16, successor: u16) -> RegistryChange {
    RegistryChange::CloseGroup { group: GroupId(group), successor: GroupId(successor) }
}

fn build_retirement(group: u16) -> RegistryChange {
    RegistryChange::RetireGroup { group: GroupId(group), epoch: 0, retirement: Retirement::default() }
}

#[test]
fn the_successors_of_retired_groups_end_at_an_open_one() {
    let registry = deal_cluster(&[1, 1, 1], |id| format!("host{id}:1"), [1; 32]).0;
    let check = |changes: &[RegistryChange]| RegistryUpdate::new(&registry, changes.to_vec()).check_changes(&registry);
    let [first, second] = [1, 2].map(GroupId);
    for (changes, expected_error) in [
        (vec![build_closure(0, 1)], RetirementError::FirstGroup),
        (vec![build_closure(1, 1)], RetirementError::NotOpen(first)),
        (vec![build_closure(1, 0), build_closure(2, 1)], RetirementError::NotOpen(first)),
        (vec![build_closure(1, 2), build_closure(2, 0)], RetirementError::Successor(second, first)),
        (vec![build_retirement(1)], RetirementError::NotClosed(first)),
        (vec![build_closure(1, 0), build_retirement(1), build_replacement(1, 0, &[])], RetirementError::Retired(first)),
    ] {
        assert_eq!(check(&changes), Err(expected_error.into()));
    }
    let changes = vec![build_closure(1, 2), build_retirement(1), build_closure(2, 0), build_retirement(2)];
    let mut shrunk = registry.clone();
    shrunk.apply_record(&sign_changes(&registry, changes, &[]));
    assert_eq!((shrunk.validate(), RouteTable::from_registry(&shrunk).get_starts()), (Ok(()), &[(0, GroupId(0))][..]));
    shrunk.groups[2].successor = Some(first);
    assert_eq!(shrunk.validate(), Err(RetirementError::NotOpen(second).into()));
}

#[test]
fn histories_agree_whether_or_not_a_handover_has_preceded_a_retirement() {
    let mut fixture = Fixture::new();
    fixture.apply_change(build_closure(1, 0));
    fixture.apply_change(build_replacement(1, 0, &[]));
    let (mut other, retirement) = (fixture.history.clone(), fixture.sign_change(build_retirement(1)));
    fixture.hand_over(1);
    for history in [&mut fixture.history, &mut other] {
        assert_eq!(history.add_record(retirement.clone()), Ok(true));
        assert_eq!(history.get_registry().iter_replicas().count(), 4);
    }
    assert_eq!(other.get_position(), fixture.history.get_position());
    assert!(!other.merge(&fixture.history));
}
