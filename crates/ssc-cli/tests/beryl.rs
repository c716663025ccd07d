//! The Beryl services on real replica processes: authorization, transfers under failures, and broadcasts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_bytes::{ByteArray, ByteBuf};
use ssc_bench::beryl::wire::{
    BerylError, Delivery, Entry, PostReceipt, TransferReceipt, build_call, decode_cbor, encode_cbor,
};
use ssc_bench::beryl::{Deployment, OPENING_BALANCE, get_module};
use ssc_bench::population::{ServiceIndex, ServiceType};
use ssc_bench::workload::Population;
use ssc_client::{Client, ClientSettings, SigningKey};
use ssc_cluster::{ClusterDirectory, LocalCluster, LocalClusterOptions};
use ssc_types::{GroupId, Limits, ReplicaId, ServiceName};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const POPULATION: Population =
    Population { users: 24, profiles: 12, feeds: 12, rooms: 1, payments: 12, preload_bytes_per_service: 0 };

type Reply<T> = Result<T, BerylError>;

/// Beryl on three groups of one replica. User `u` has an account in profile `u % 12`.
struct Fixture {
    beryl: Arc<Deployment>,
    cluster: LocalCluster,
    _directory: TempDir,
}

impl Fixture {
    async fn start(limits: Limits) -> Self {
        let temporary = TempDir::new().unwrap();
        let directory = ClusterDirectory::create(temporary.path(), &[1, 1, 1], 0, limits).unwrap();
        let administrator = directory.load_developer_key().unwrap();
        let cluster =
            LocalCluster::start(env!("CARGO_BIN_EXE_ssc"), directory, LocalClusterOptions::default()).unwrap();
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        let settings = ClientSettings { admin_key: Some(administrator.clone()), ..ClientSettings::default() };
        let client = Client::new(cluster.get_registry().clone(), settings).unwrap();
        let beryl = Arc::new(Deployment::new(client, administrator, POPULATION, "beryl").unwrap());
        beryl.install_services().await.unwrap();
        Self { beryl, cluster, _directory: temporary }
    }

    /// Returns the first service of `service_type` in `group`, and its index within that type.
    fn find_service(&self, service_type: ServiceType, group: u16) -> (ServiceIndex, u32) {
        let mut services = POPULATION.get_services(service_type).zip(0..);
        services.find(|(service, _)| self.beryl.service_groups[*service as usize] == GroupId(group)).unwrap()
    }

    fn get_key(&self, user: u32) -> SigningKey {
        self.beryl.user_keys.apply_key(user, Clone::clone)
    }

    async fn run_update<T: DeserializeOwned>(
        &self,
        key: &SigningKey,
        service: ServiceIndex,
        method: &str,
        parameters: impl Serialize,
    ) -> T {
        let call = build_call(self.beryl.get_name(service), method, &parameters);
        self.beryl.client.update(key, call).await.unwrap().decode_reply().unwrap()
    }

    async fn run_query<T: DeserializeOwned>(
        &self,
        service: ServiceIndex,
        method: &str,
        parameters: impl Serialize,
    ) -> T {
        decode_cbor(&self.beryl.run_query(self.beryl.get_name(service), method, &parameters).await.unwrap()).unwrap()
    }

    /// `sender` and `recipient` are below 12, so each is also the index of its profile.
    async fn run_transfer(
        &self,
        sender: u32,
        payments: u32,
        recipient: u32,
        amount: u64,
    ) -> Reply<(Delivery, Delivery)> {
        let parameters = (1, payments, recipient, self.beryl.get_user_id(recipient), amount, ByteBuf::new());
        let reply: Reply<TransferReceipt> =
            self.run_update(&self.get_key(sender), sender, "transfer", parameters).await;
        reply.map(|receipt| (receipt.payments, receipt.recipient))
    }

    async fn get_balance_change(&self, user: u32) -> i64 {
        self.run_query::<i64>(user, "get_balance", (self.beryl.get_user_id(user),)).await - OPENING_BALANCE as i64
    }

    async fn assert_money_is_conserved(&self) {
        let mut total = 0;
        for profile in 0..POPULATION.profiles {
            let audit = self.beryl.audit_service(profile).await.unwrap();
            assert_eq!(audit.unsettled_amount, 0);
            total += audit.balance;
        }
        assert_eq!(total, OPENING_BALANCE * u64::from(POPULATION.users));
    }
}

fn get_replica(group: u16) -> ReplicaId {
    ReplicaId { group: GroupId(group), member: 0 }
}

async fn wait_until(is_reached: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_reached().await {
        assert!(Instant::now() < deadline, "the condition was not reached within {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn users_and_foreign_services_cannot_call_internal_or_administrative_methods() {
    let fixture = Fixture::start(Limits::default()).await;
    let (beryl, key, user, text) = (&fixture.beryl, fixture.get_key(0), fixture.beryl.get_user_id(0), ByteBuf::new());
    let [profile, feed, room, payments] =
        ServiceType::ALL.map(|service_type| POPULATION.get_services(service_type).start);
    let (transfer, entry) = ((1, 1, user, 0, user, 5), (1, 1, user, None::<u8>, 0, &text));
    let build = |service, method, argument| (beryl.get_name(service).clone(), method, argument);
    for (service, method, argument) in [
        build(profile, "mint", encode_cbor(&([user], 5))),
        build(profile, "import_pages", encode_cbor(&([(user, 0, 1, &text)],))),
        build(profile, "credit_transfer", encode_cbor(&(0, transfer, &text))),
        build(profile, "cancel_transfer", encode_cbor(&(1,))),
        build(payments, "forward_transfer", encode_cbor(&(transfer, &text))),
        build(payments, "forward_without_tail_call", encode_cbor(&(transfer, &text))),
        build(room, "append_message", encode_cbor(&(1, user, &text))),
        build(room, "import_entries", encode_cbor(&([(1, &text)],))),
        build(feed, "deliver_post", encode_cbor(&(entry,))),
        build(feed, "deliver_broadcast", encode_cbor(&(user, entry))),
        build(feed, "import_followers", encode_cbor(&(user, [(user, 0)]))),
    ] {
        let call = ssc_types::MethodCall { service, method: method.parse().unwrap(), argument };
        let reply: Reply<u64> = beryl.client.update(&key, call).await.unwrap().decode_reply().unwrap();
        assert_eq!(reply, Err(BerylError::NotAuthorized), "{method}");
    }

    // A feed module under a name that is not that of a feed derives the same prefix, and calls the real feeds.
    for name in ["beryl/room/99", "beryl/feed/01"] {
        let name: ServiceName = name.parse().unwrap();
        let deployment =
            beryl.client.deploy(&beryl.administrator, name.clone(), get_module(ServiceType::Feed), encode_cbor(&(10,)));
        deployment.await.unwrap().get_reply().unwrap();
        let reply = beryl.client.update(&key, build_call(&name, "post", &(1, [0], &text))).await.unwrap();
        assert_eq!(reply.decode_reply::<Reply<PostReceipt>>().unwrap().unwrap().refused, [(0, Delivery::Denied)]);
    }
    for service in [profile, feed, room, payments] {
        assert_eq!(beryl.audit_service(service).await.unwrap().sequence, 0);
    }
    fixture.assert_money_is_conserved().await;
}

#[tokio::test]
async fn transfer_conserves_money_when_a_call_is_rejected_failed_or_refused() {
    let fixture = Fixture::start(Limits { acknowledgement_timeout_ms: 1000, ..Limits::default() }).await;
    let (beryl, [sender, recipient]) =
        (&fixture.beryl, [0, 2].map(|group| fixture.find_service(ServiceType::Profile, group).0));
    let (payments_service, payments) = fixture.find_service(ServiceType::Payments, 1);
    let run_transfer = |payments, recipient, amount| fixture.run_transfer(sender, payments, recipient, amount);

    assert_eq!(run_transfer(payments, recipient, 7).await, Ok((Delivery::Applied(1), Delivery::Applied(1))));
    assert_eq!(run_transfer(payments, recipient, OPENING_BALANCE).await, Err(BerylError::InsufficientFunds));
    assert_eq!(run_transfer(payments, recipient, 0).await, Err(BerylError::InvalidArgument));
    assert_eq!(run_transfer(99, recipient, 5).await, Ok((Delivery::Rejected, Delivery::NotSent)));
    assert_eq!(run_transfer(payments, 99, 5).await, Ok((Delivery::Applied(2), Delivery::Rejected)));
    assert_eq!(fixture.get_balance_change(sender).await, -7);

    // The credit waits for a group that is down. Meanwhile later credits are refused, and the payments service is
    // deleted.
    fixture.cluster.kill(get_replica(2)).unwrap();
    let interrupt_transfer = async {
        wait_until(async || beryl.audit_service(payments_service).await.unwrap().sequence == 3).await;
        // A late block restarts `acknowledgement_timeout_ms`, so no fixed delay guarantees the refusal.
        wait_until(async || {
            let streams = beryl.client.get_details(get_replica(1)).await.unwrap().streams;
            streams.iter().any(|stream| stream.peer == GroupId(2) && stream.refuses_calls)
        })
        .await;
        assert_eq!(run_transfer(payments, recipient, 5).await, Ok((Delivery::Applied(4), Delivery::Refused)));
        assert_eq!(beryl.audit_service(sender).await.unwrap().unsettled_amount, 100);
        let (name, command) = (beryl.get_name(payments_service).clone(), ssc_types::Command::ForceDelete);
        beryl.client.manage_service(&beryl.administrator, name, command).await.unwrap();
        fixture.cluster.restart(get_replica(2)).unwrap();
    };
    let (reply, ()) = tokio::join!(run_transfer(payments, recipient, 100), interrupt_transfer);
    // The credit and the cancellation come from different groups, so either may arrive first.
    let moved_amount = match reply.unwrap() {
        (Delivery::Unknown, Delivery::Applied(_)) => 107,
        (Delivery::Unknown, Delivery::Denied) => 7,
        receipt => panic!("unexpected receipt {receipt:?}"),
    };
    assert_eq!(
        [fixture.get_balance_change(sender).await, fixture.get_balance_change(recipient).await],
        [-moved_amount, moved_amount]
    );
    fixture.assert_money_is_conserved().await;
}

#[tokio::test]
async fn transfer_to_a_key_without_an_account_is_refunded() {
    let fixture = Fixture::start(Limits::default()).await;
    let sender = fixture.find_service(ServiceType::Profile, 0).0;
    let parameters = (1, 0, sender, ByteBuf::from([7; 32]), 50, ByteBuf::new());
    let reply: Reply<TransferReceipt> =
        fixture.run_update(&fixture.get_key(sender), sender, "transfer", parameters).await;
    assert_eq!((reply.unwrap().recipient, fixture.get_balance_change(sender).await), (Delivery::Denied, 0));
    fixture.assert_money_is_conserved().await;
}

#[tokio::test]
async fn transfer_to_a_missing_profile_is_refunded_although_payments_is_aborted() {
    let fixture = Fixture::start(Limits::default()).await;
    let sender = fixture.find_service(ServiceType::Profile, 0).0;
    let (payments_service, payments) = fixture.find_service(ServiceType::Payments, 0);
    let route_profile =
        |index| fixture.cluster.get_registry().route_service(&format!("beryl/profile/{index}").parse().unwrap());
    let missing_profile = (POPULATION.profiles..).find(|index| route_profile(*index) == GroupId(1)).unwrap();
    let run_command = |command: &str, arguments: &[&str]| -> serde_json::Value {
        let mut process = std::process::Command::new(env!("CARGO_BIN_EXE_ssc"));
        process
            .args(["invocation", command, &fixture.beryl.get_name(payments_service).to_string(), "--json"])
            .args(arguments);
        let output = process.env("SSC_CLUSTER", fixture.cluster.get_directory().get_cluster_path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    };
    fixture.cluster.kill(get_replica(1)).unwrap();
    let abort_payments = async {
        wait_until(async || fixture.beryl.audit_service(payments_service).await.unwrap().sequence == 1).await;
        run_command("abort", &[&run_command("list", &[])["invocations"][0]["id"].to_string()]);
        fixture.cluster.restart(get_replica(1)).unwrap();
    };
    let (key, parameters) =
        (fixture.get_key(sender), (1, payments, missing_profile, ByteBuf::from([7; 32]), 50, ByteBuf::new()));
    let (reply, ()) = tokio::join!(
        fixture.run_update::<Reply<TransferReceipt>>(&key, sender, "transfer", parameters),
        abort_payments
    );
    let receipt = reply.unwrap();
    assert_eq!((receipt.payments, receipt.recipient), (Delivery::Unknown, Delivery::Rejected));
    fixture.assert_money_is_conserved().await;
}

#[tokio::test]
async fn settling_a_transfer_before_its_credit_refunds_it_once() {
    let fixture = Fixture::start(Limits::default()).await;
    let [sender, recipient] = [0, 2].map(|group| fixture.find_service(ServiceType::Profile, group).0);
    fixture.cluster.kill(get_replica(1)).unwrap();
    let settle_transfer = async {
        wait_until(async || fixture.get_balance_change(sender).await == -9).await;
        let run_settlement = async |user| {
            fixture.run_update::<Reply<Delivery>>(&fixture.get_key(user), sender, "settle_transfer", (1,)).await
        };
        assert_eq!(run_settlement(recipient).await, Err(BerylError::NotAuthorized));
        assert_eq!(run_settlement(sender).await, Ok(Delivery::Denied));
        assert_eq!(fixture.get_balance_change(sender).await, 0);
        fixture.cluster.restart(get_replica(1)).unwrap();
    };
    let payments = fixture.find_service(ServiceType::Payments, 1).1;
    let (reply, ()) = tokio::join!(fixture.run_transfer(sender, payments, recipient, 9), settle_transfer);
    assert_eq!(reply, Ok((Delivery::Applied(1), Delivery::Denied)));
    assert_eq!([fixture.get_balance_change(sender).await, fixture.get_balance_change(recipient).await], [0, 0]);
    fixture.assert_money_is_conserved().await;
}

#[tokio::test]
async fn broadcasts_reach_50000_followers_once_and_in_order_although_a_group_is_down() {
    const FOLLOWER_COUNT: u32 = 50_000;
    let limits = Limits { acknowledgement_timeout_ms: 1000, callee_credit_count: 3000, ..Limits::default() };
    let fixture = Fixture::start(limits).await;
    let (beryl, key, author) = (&fixture.beryl, fixture.get_key(0), fixture.beryl.get_user_id(0));
    let (source, feeds) = (fixture.find_service(ServiceType::Feed, 0).0, POPULATION.get_services(ServiceType::Feed));
    let build_follower = |index: u32| {
        let mut follower = [0; 32];
        follower[..4].copy_from_slice(&index.to_be_bytes());
        (ByteArray::new(follower), index % POPULATION.feeds)
    };
    for followers in (0..FOLLOWER_COUNT).map(build_follower).collect::<Vec<_>>().chunks(2000) {
        let reply: Reply<IgnoredAny> =
            fixture.run_update(&beryl.administrator, source, "import_followers", (author, followers)).await;
        reply.unwrap();
    }

    fixture.cluster.kill(get_replica(2)).unwrap();
    for id in [11, 22] {
        fixture.run_update::<Reply<u64>>(&key, source, "broadcast_post", (id, ByteBuf::from("text"))).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(fixture.run_query::<Option<u64>>(source, "get_pending_broadcast", [0; 0]).await, Some(1));
    fixture.cluster.restart(get_replica(2)).unwrap();

    wait_until(async || fixture.run_query::<Option<u64>>(source, "get_pending_broadcast", [0; 0]).await.is_none())
        .await;
    let count_entries = async |feed| fixture.run_query::<u32>(feed, "count_inbox_entries", [0; 0]).await;
    for (feed, rank) in feeds.clone().zip(0..) {
        let expected_count = 2 * (FOLLOWER_COUNT - rank).div_ceil(POPULATION.feeds);
        wait_until(async || count_entries(feed).await >= expected_count).await;
        assert_eq!(count_entries(feed).await, expected_count);
    }
    let mut reads = tokio::task::JoinSet::new();
    for (follower, rank) in (0..FOLLOWER_COUNT).map(build_follower) {
        let (beryl, feed) = (beryl.clone(), feeds.start + rank);
        reads.spawn(async move {
            let inbox = beryl.run_query(beryl.get_name(feed), "get_inbox", &(follower, 0)).await.unwrap();
            let ids: Vec<_> = decode_cbor::<Vec<Entry>>(&inbox).unwrap().iter().map(|entry| entry.1).collect();
            assert_eq!(ids, [11, 22]);
        });
        if reads.len() == 1000 {
            reads.join_next().await.unwrap().unwrap();
        }
    }
    reads.join_all().await;
}
