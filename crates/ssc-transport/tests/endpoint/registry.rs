//! Connections between endpoints that know different registry records.

use ssc_crypto::{GroupKeyShare, RegistryHistory, deal_group_key, sign_changes, sign_handover};
use ssc_types::{JOINING_MEMBER_OFFSET, Member, Operators, RegistryChange, Replacement};

use super::*;

/// The history of group 0, whose members all have the address of the server.
#[derive(Clone)]
struct Chain {
    genesis: Registry,
    history: RegistryHistory,
    operator: SigningKey,
    shares: Vec<GroupKeyShare>,
}

impl Chain {
    fn new(fixture: &Fixture) -> Self {
        let operator = SigningKey::from_seed([9; 32]);
        let genesis = Registry { operators: Operators::new([operator.get_public_key()]), ..fixture.registry.clone() };
        let shares = fixture.keys.iter().map(|keys| keys.group_share.clone()).collect();
        Self { history: genesis.clone().into(), genesis, operator, shares }
    }

    /// Makes a new key the next member at `id`, and returns it.
    fn propose_member(&mut self, id: ReplicaId) -> SigningKey {
        let (registry, key) = (self.history.get_registry(), SigningKey::generate());
        let member = Member { key: key.get_public_key(), ..registry.get_member(id).unwrap().clone() };
        let (epoch, replacements) = (registry.groups[0].epoch, vec![Replacement { index: id.member, member }]);
        let change = RegistryChange::ReplaceMembers { group: id.group, epoch, replacements };
        let record = sign_changes(registry, vec![change], std::slice::from_ref(&self.operator));
        assert_eq!(self.history.add_record(record), Ok(true));
        key
    }

    fn hand_over(&mut self) {
        let (key, shares) = deal_group_key(4, SigningKey::generate().to_seed());
        let record = sign_handover(self.history.get_registry(), GroupId(0), key, &self.shares);
        assert_eq!(self.history.add_record(record), Ok(true));
        self.shares = shares;
    }

    /// Returns the key of the last of `count` successive members at `id`.
    fn replace_member(&mut self, id: ReplicaId, count: usize) -> SigningKey {
        let replace_once = |_| {
            let key = self.propose_member(id);
            self.hand_over();
            key
        };
        Vec::from_iter((0..count).map(replace_once)).pop().unwrap()
    }

    fn restart_server(&self, fixture: &mut Fixture, key: &SigningKey) {
        fixture.server = Side::new(&self.genesis, Some((SERVER, key)), EndpointSettings::default());
        fixture.server.endpoint.listen(fixture.address).unwrap();
    }
}

fn create_chain() -> (Fixture, Chain) {
    let mut fixture = Fixture::new(EndpointSettings::default());
    let (chain, key) = (Chain::new(&fixture), fixture.keys[0].identity.clone());
    chain.restart_server(&mut fixture, &key);
    (fixture, chain)
}

fn get_epoch(side: &Side) -> u32 {
    side.endpoint.get_history().get_registry().groups[0].epoch
}

#[test]
fn a_client_that_missed_many_epochs_authenticates_a_new_member() {
    let (mut fixture, mut chain) = create_chain();
    let key = chain.replace_member(SERVER, 20);
    chain.restart_server(&mut fixture, &key);
    let create_client = || Side::new(&chain.genesis, None, EndpointSettings::default());
    assert!(fixture.dial_until_failure(create_client(), SERVER).contains("did not prove the key"));

    fixture.server.endpoint.merge_history(&chain.history);
    let mut client = create_client();
    fixture.connect(&mut client);
    assert!(matches!(client.events[0].kind, EventKind::Connected), "{:?}", client.events);
    assert_eq!((get_epoch(&client), client.endpoint.take_history_change()), (20, true));
}

#[test]
fn a_replica_that_missed_epochs_accepts_a_new_member_and_then_refuses_the_old_one() {
    let (mut fixture, mut chain) = create_chain();
    let create_peer = |chain: &Chain, key| Side::new(&chain.genesis, Some((PEER, key)), EndpointSettings::default());
    let old_key = fixture.keys[1].identity.clone();
    let mut old_peer = create_peer(&chain, &old_key);
    fixture.connect(&mut old_peer);

    let key = chain.replace_member(PEER, 3);
    let mut new_peer = create_peer(&chain, &key);
    new_peer.endpoint.merge_history(&chain.history);
    let connection = new_peer.endpoint.dial(SERVER);
    fixture.run_until(&mut new_peer, |peer, _| !peer.events.is_empty());
    new_peer.endpoint.send(connection, "new".into(), Priority::High);
    fixture.run_until(&mut new_peer, |_, server| server.list_messages() == ["new"]);
    assert!(matches!(fixture.server.find_error(), Some(TransportError::MembershipChanged)));
    fixture.run_until(&mut old_peer, |peer, _| peer.find_error().is_some());
    assert!(get_epoch(&old_peer) > 0, "the removed member learns of its removal");

    fixture.server.events.clear();
    fixture.dial_until_failure(create_peer(&chain, &old_key), SERVER);
    assert!(fixture.server.events.is_empty(), "{:?}", fixture.server.events);
}

#[test]
fn a_joining_member_has_its_own_id_until_the_handover() {
    let (mut fixture, mut chain) = create_chain();
    let key = chain.propose_member(PEER);
    let mut joiner = Side::new(&chain.genesis, Some((PEER, &key)), EndpointSettings::default());
    joiner.endpoint.merge_history(&chain.history);
    fixture.connect(&mut joiner);
    chain.hand_over();
    fixture.server.endpoint.merge_history(&chain.history);
    fixture.run_until(&mut joiner, |joiner, _| joiner.find_error().is_some() && get_epoch(joiner) == 1);
    fixture.connect(&mut joiner);
    let joining = Remote::Replica(ReplicaId { member: JOINING_MEMBER_OFFSET + PEER.member, ..PEER });
    let remotes = Vec::from_iter(fixture.server.events.iter().map(|event| event.remote));
    assert_eq!(remotes, [joining, joining, Remote::Replica(PEER)]);
}

#[test]
fn a_record_arrives_before_a_later_message_and_a_forged_one_changes_nothing() {
    let (mut fixture, mut chain) = create_chain();
    let mut client = Side::new(&chain.genesis, None, EndpointSettings::default());
    let (_, connection) = fixture.connect(&mut client);
    chain.replace_member(PEER, 1);
    fixture.server.endpoint.merge_history(&chain.history);
    fixture.server.endpoint.send(connection, "later".into(), Priority::High);
    fixture.run_until(&mut client, |client, _| !client.list_messages().is_empty());
    assert_eq!(get_epoch(&client), 1);

    // This client trusts another operator key, so its history holds an update that the server must refuse.
    chain.operator = SigningKey::generate();
    let operators = Operators::new([chain.operator.get_public_key()]);
    let origin = Registry { operators, ..(**chain.history.get_registry()).clone() };
    chain.history = origin.clone().into();
    chain.propose_member(PEER);
    let mut diverged_client = Side::new(&origin, None, EndpointSettings::default());
    diverged_client.endpoint.merge_history(&chain.history);
    let (connection, _) = fixture.connect(&mut diverged_client);
    diverged_client.endpoint.send(connection, "after the record".into(), Priority::High);
    fixture.run_until(&mut diverged_client, |_, server| !server.list_messages().is_empty());
    assert_eq!(fixture.server.endpoint.get_history().get_registry().version, 2);
}

#[test]
fn a_second_chain_of_a_faulty_group_does_not_hide_later_records() {
    let (mut fixture, mut chain) = create_chain();
    chain.propose_member(PEER);
    let mut fork = chain.clone();
    chain.hand_over();
    fixture.server.endpoint.merge_history(&chain.history);
    fork.hand_over();
    fork.replace_member(PEER, 1);
    let change = RegistryChange::SetMonitors { keys: Vec::new() };
    fork.history.add_record(sign_changes(fork.history.get_registry(), vec![change], &[fork.operator])).unwrap();

    let mut client = Side::new(&fork.genesis, None, EndpointSettings::default());
    client.endpoint.merge_history(&fork.history);
    let (connection, _) = fixture.connect(&mut client);
    client.endpoint.send(connection, "after the records".into(), Priority::High);
    fixture.run_until(&mut client, |_, server| !server.list_messages().is_empty());
    assert_eq!((get_epoch(&fixture.server), fixture.server.endpoint.get_history().get_registry().version), (1, 4));
}

#[test]
fn a_probe_exchanges_records_without_events() {
    let (mut fixture, mut chain) = create_chain();
    let mut removed_peer = Side::new(&chain.genesis, Some((PEER, &fixture.keys[1].identity)), build_fast_settings());
    chain.replace_member(PEER, 1);
    fixture.server.endpoint.merge_history(&chain.history);
    fixture.run_until(&mut removed_peer, |peer, _| {
        peer.endpoint.probe_registry(PEER);
        get_epoch(peer) == 1
    });
    assert!(removed_peer.events.is_empty(), "{:?}", removed_peer.events);
    assert!(fixture.server.events.iter().all(|event| event.remote == Remote::Client));
}

#[test]
fn member_of_the_previous_version_gets_the_records_of_its_upgraded_peer_and_no_connection() {
    let (mut fixture, mut chain) = create_chain();
    chain.replace_member(ReplicaId { member: 3, ..SERVER }, 1);
    let settings = EndpointSettings { protocol_version: ssc_types::PROTOCOL_VERSION + 1, ..Default::default() };
    fixture.server = Side::new(&chain.genesis, Some((SERVER, &fixture.keys[0].identity)), settings);
    fixture.server.endpoint.listen(fixture.address).unwrap();
    fixture.server.endpoint.merge_history(&chain.history);

    let mut peer = Side::new(&chain.genesis, Some((PEER, &fixture.keys[1].identity)), EndpointSettings::default());
    peer.endpoint.dial(SERVER);
    fixture.run_until(&mut peer, |peer, _| peer.find_error().is_some());
    assert!(matches!(peer.find_error(), Some(TransportError::ExecutionMismatch { actual: (6, _), .. })));
    assert_eq!(get_epoch(&peer), 1);
    assert!(!fixture.server.events.iter().any(|event| matches!(event.kind, EventKind::Connected)));
}
