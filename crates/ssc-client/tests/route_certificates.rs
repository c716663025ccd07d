//! How a new client finds a moved service while its original group has no quorum, against mock replicas.

#[allow(dead_code, reason = "other tests use the other behaviours")]
mod mock;

use std::time::Duration;

use mock::{Behaviour, MockGroup, start_cluster};
use ssc_client::{Client, ClientSettings, SigningKey, build_call, verify_route_certificate};
use ssc_messaging::{CertifiedStreams, Streams};
use ssc_types::*;

const ORIGINAL: GroupId = GroupId(0);

/// Group 0 declines all requests, and the test has its key.
struct Fixture {
    registry: Registry,
    groups: Vec<MockGroup>,
    original_key: SigningKey,
    call: MethodCall,
}

impl Fixture {
    fn start_groups(group_count: usize) -> Self {
        let (mut registry, groups) = start_cluster(&vec![1; group_count], Duration::from_millis(1));
        let original_key = SigningKey::from_seed([9; 32]);
        registry.groups[0].key = original_key.get_public_key();
        groups[0].lock_script().behaviours.fill(Behaviour::Decline(DeclineReason::Unavailable));
        let mut calls = (0..).map(|index| build_call(&format!("dev/{index}"), "echo", &1).unwrap());
        let call = calls.find(|call| registry.route_service(&call.service) == ORIGINAL).unwrap();
        Self { registry, groups, original_key, call }
    }

    fn build_page(&self, host: u16) -> RoutePage {
        let range = RoutePageIndex::from_hash(self.call.service.compute_hash()).get_range();
        let starts = vec![(range.first, GroupId(host))];
        RoutePage { epoch: 0, version: 1, starts, last_hash: range.last, first_keys: Default::default() }
    }

    /// Returns the certificate of `message` in the stream from group 0 to group 1, under a signature of `key`.
    fn certify_message(&self, message: &[u8], key: &SigningKey) -> Bytes {
        self.certify_stream_message([ORIGINAL, GroupId(1)], message, key)
    }

    fn certify_stream_message(&self, [origin, peer]: [GroupId; 2], message: &[u8], key: &SigningKey) -> Bytes {
        let (registry, mut state) = (&self.registry, MemoryState::default());
        let [mut source, mut destination] = [origin, peer].map(|id| Streams::load(registry, id, &state).unwrap());
        [b"earlier", message, b"later"].iter().for_each(|message| source.push_message(peer, message, false));
        let (snapshot, scope) = (source.finish_block(&mut state, Timestamp(0)).unwrap(), registry.get_scope(origin));
        let header = Header { epoch: scope.epoch, stream_root: snapshot.get_root(), ..Header::default() };
        let signature = key.sign(&scope.build_statement(Purpose::Header, &header.compute_digest()));
        let streams = CertifiedStreams::new(registry, origin, &Certificate { header, signature }, snapshot);
        let slice = streams.build_slice(&state, peer, 0, usize::MAX).unwrap().unwrap().0;
        destination.begin_induction(registry, &slice).unwrap();
        codec::encode(&destination.build_message_certificate(&slice, 1))
    }

    /// Makes `group` answer every request with `certificate`.
    fn serve_certificate(&self, group: usize, certificate: Bytes) {
        let outcome = CallOutcome::Replied(ssc_value::cbor::encode(&Some(certificate)).into());
        self.groups[group].lock_script().behaviours.fill(Behaviour::Certify(RequestOutcome::Completed(outcome)));
    }

    fn create_client(&self, fail_fast: bool) -> Client {
        Client::new(self.registry.clone().into(), ClientSettings { fail_fast, ..Default::default() }).unwrap()
    }

    fn count_updates(&self, group: usize) -> usize {
        let script = self.groups[group].lock_script();
        script.attempts.iter().flatten().filter(|(_, request)| matches!(request.action, Action::Update(_))).count()
    }
}

#[tokio::test]
async fn first_operation_follows_a_certified_route_and_no_update_goes_to_the_original_group() {
    for (is_update, fail_fast) in [(false, false), (false, true), (true, false), (true, true)] {
        let fixture = Fixture::start_groups(2);
        let message = fixture.build_page(1).encode_message();
        fixture.serve_certificate(1, fixture.certify_message(&message, &fixture.original_key));
        let (client, call) = (fixture.create_client(fail_fast), fixture.call.clone());
        let result = match is_update {
            true => client.update(&SigningKey::from_seed([1; 32]), call).await,
            false => client.query(None, call).await,
        };
        assert_eq!(result.unwrap().group, GroupId(1), "is_update {is_update}, fail_fast {fail_fast}");
        assert_eq!(fixture.count_updates(0), 0);
    }
}

/// The bug offline-signing, which `ssc sign` shares.
#[tokio::test]
#[should_panic(expected = "the prepared update has not reached the host")]
async fn prepared_update_of_a_new_client_follows_a_certified_route() {
    let fixture = Fixture::start_groups(2);
    let message = fixture.build_page(1).encode_message();
    fixture.serve_certificate(1, fixture.certify_message(&message, &fixture.original_key));
    let client = fixture.create_client(true);
    let request = client.prepare_update(&SigningKey::from_seed([1; 32]), fixture.call.clone());
    assert_eq!(client.submit(request).await.expect("the prepared update has not reached the host").group, GroupId(1));
}

#[tokio::test]
async fn silent_unrelated_group_does_not_discard_a_certified_route_under_a_short_timeout() {
    let fixture = Fixture::start_groups(3);
    let message = fixture.build_page(1).encode_message();
    fixture.serve_certificate(1, fixture.certify_message(&message, &fixture.original_key));
    [0, 2].into_iter().for_each(|group| fixture.groups[group].lock_script().behaviours.fill(Behaviour::Stall));
    let settings = ClientSettings { timeout: Duration::from_millis(4900), ..Default::default() };
    // The unlimited delays of a hop always exceed a quarter of this timeout. The retries allow for an overloaded machine.
    for _ in 0..5 {
        let client = Client::new(fixture.registry.clone().into(), settings.clone()).unwrap();
        if let Ok(certified) = client.update(&SigningKey::from_seed([1; 32]), fixture.call.clone()).await {
            return assert_eq!(certified.group, GroupId(1));
        }
    }
    panic!("no client has followed the certified route");
}

#[tokio::test]
async fn search_of_an_operation_near_its_deadline_is_not_reused_by_a_new_one() {
    let fixture = Fixture::start_groups(3);
    let serve_page = |page: RoutePage| {
        fixture.serve_certificate(1, fixture.certify_message(&page.encode_message(), &fixture.original_key));
    };
    serve_page(fixture.build_page(0));
    [0, 2].into_iter().for_each(|group| fixture.groups[group].lock_script().behaviours.fill(Behaviour::Stall));
    let settings = ClientSettings { timeout: Duration::from_secs(8), ..Default::default() };
    let client = Client::new(fixture.registry.clone().into(), settings).unwrap();
    // The query searches after each quarter of its timeout, and its last search hardly waits for group 2.
    let wait_for_last_search = async {
        while fixture.groups[1].lock_script().attempts.iter().flatten().count() < 4 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        serve_page(RoutePage { version: 2, ..fixture.build_page(1) });
        client.fetch_route_page(ORIGINAL, fixture.call.service.compute_hash()).await
    };
    let (_, certified) = tokio::join!(client.query(None, fixture.call.clone()), wait_for_last_search);
    assert_eq!(certified.unwrap().page.version, 2);
}

/// The delays of these hops exceed a quarter of the timeout. At their maximum of 1.25 s per hop, they would exceed all of it.
#[tokio::test]
async fn update_follows_a_certified_route_through_eight_silent_groups_under_a_short_timeout() {
    // Without its limit, the 1 s wait for newer pages alone takes the whole timeout.
    const HOST: u16 = 8;
    let mut fixture = Fixture::start_groups(2 * usize::from(HOST));
    // Each silent group has passed the service to the next one, and one group from `HOST` on serves its page.
    for index in 0..HOST {
        fixture.registry.groups[usize::from(index)].key = fixture.original_key.get_public_key();
        fixture.groups[usize::from(index)].lock_script().behaviours.fill(Behaviour::Stall);
        let (groups, message) = ([index, HOST + index].map(GroupId), fixture.build_page(index + 1).encode_message());
        let certificate = fixture.certify_stream_message(groups, &message, &fixture.original_key);
        fixture.serve_certificate(usize::from(HOST + index), certificate);
    }
    let settings = ClientSettings { timeout: Duration::from_secs(8), ..Default::default() };
    let client = Client::new(fixture.registry.clone().into(), settings).unwrap();
    let result = client.update(&SigningKey::from_seed([1; 32]), fixture.call.clone()).await;
    assert_eq!(result.expect("the update has not reached the host").group, GroupId(HOST));
}

#[tokio::test]
async fn group_that_claims_a_name_without_the_signature_of_its_original_group_gets_no_request_for_it() {
    let fixture = Fixture::start_groups(2);
    let message = fixture.build_page(1).encode_message();
    fixture.serve_certificate(1, fixture.certify_message(&message, &SigningKey::from_seed([8; 32])));
    let client = fixture.create_client(true);
    assert!(client.update(&SigningKey::from_seed([1; 32]), fixture.call.clone()).await.is_err());
    assert!(client.query(None, fixture.call.clone()).await.is_err());
    let script = fixture.groups[1].lock_script();
    let attempts = script.attempts.as_ref().unwrap();
    assert!(!attempts.is_empty() && attempts.iter().all(|(_, request)| request.action.get_service().is_none()));
}

#[test]
fn certificate_is_valid_only_for_a_page_of_its_group_cluster_and_epoch() {
    let mut fixture = Fixture::start_groups(3);
    let page = fixture.build_page(1);
    let certificate = fixture.certify_message(&page.encode_message(), &fixture.original_key);
    assert_eq!(verify_route_certificate(&fixture.registry, ORIGINAL, &certificate), Some(page.clone()));
    assert_eq!(verify_route_certificate(&fixture.registry, GroupId(2), &certificate), None);
    let restored_registry = Registry { cluster: ClusterId([7; 16]), ..fixture.registry.clone() };
    assert_eq!(verify_route_certificate(&restored_registry, ORIGINAL, &certificate), None);
    let other_message = fixture.certify_message(&codec::encode(&(0x7f_u8, &page)), &fixture.original_key);
    assert_eq!(verify_route_certificate(&fixture.registry, ORIGINAL, &other_message), None);
    for (index, bit) in (0..certificate.len()).flat_map(|index| [(index, 1), (index, 0x80)]) {
        let mut damaged = certificate.to_vec();
        damaged[index] ^= bit;
        let result = verify_route_certificate(&fixture.registry, ORIGINAL, &damaged);
        assert!(result.is_none_or(|actual| actual == page), "bit {bit:#x} of byte {index} changes the page");
    }

    // The head of a later epoch still proves the old message.
    fixture.registry.groups[0].epoch = 1;
    for certificate in [certificate, fixture.certify_message(&page.encode_message(), &fixture.original_key)] {
        assert_eq!(verify_route_certificate(&fixture.registry, ORIGINAL, &certificate), None);
    }
}
