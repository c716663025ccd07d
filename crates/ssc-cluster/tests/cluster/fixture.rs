//! A local cluster with a client and the counter service.

use std::time::{Duration, Instant};

use ssc_client::{Client, ClientSettings, SigningKey, build_call, encode_cbor};
use ssc_cluster::{ClusterDirectory, LocalCluster, LocalClusterOptions};
use ssc_types::{Bytes, GroupId, Limits, MethodCall, ReplicaId, ReplicaStatus};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);

const COUNTER_MODULE: &[u8] = include_bytes!("../../../../examples/modules/counter.wasm");

pub struct Fixture {
    pub cluster: LocalCluster,
    pub client: Client,
    pub key: SigningKey,
    _directory: TempDir,
}

impl Fixture {
    pub async fn start(group_sizes: &[usize], options: LocalClusterOptions) -> Self {
        Self::start_with_limits(group_sizes, options, Limits::default()).await
    }

    pub async fn start_with_limits(group_sizes: &[usize], options: LocalClusterOptions, limits: Limits) -> Self {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::create(temporary_directory.path(), group_sizes, 0, limits).unwrap();
        let key = directory.load_developer_key().unwrap();
        let settings = ClientSettings { admin_key: Some(key.clone()), ..ClientSettings::default() };
        let client = Client::new(directory.get_registry().clone(), settings).unwrap();
        let cluster = LocalCluster::start(std::env::current_exe().unwrap(), directory, options).unwrap();
        let fixture = Self { cluster, client, key, _directory: temporary_directory };
        fixture.wait_until_ready().await;
        fixture
    }

    pub async fn wait_until_ready(&self) {
        self.cluster.wait_until_ready(TIMEOUT).await.unwrap_or_else(|error| panic!("{error}"));
    }

    /// Deploys a counter in `group` and returns its name.
    pub async fn deploy_counter(&self, group: u16) -> String {
        let mut names = (0..).map(|index| format!("dev/counter/{index}").parse().unwrap());
        let name = names.find(|name| self.client.get_registry().route_service(name) == GroupId(group)).unwrap();
        let (module, argument) = (Bytes::from_static(COUNTER_MODULE), encode_cbor(&(0,)).unwrap());
        self.client.deploy(&self.key, name.clone(), module, argument).await.unwrap().decode_reply::<()>().unwrap();
        name.to_string()
    }

    pub async fn add_amount(&self, counter: &str, amount: u64) -> u64 {
        self.client.update(&self.key, build_addition(counter, amount)).await.unwrap().decode_reply().unwrap()
    }

    pub async fn get_count(&self, counter: &str) -> u64 {
        self.client.query(None, build_call(counter, "get_count", &()).unwrap()).await.unwrap().decode_reply().unwrap()
    }

    /// Waits until `replica` reports a status that satisfies `condition`.
    pub async fn wait_for_status(
        &self,
        replica: ReplicaId,
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) -> ReplicaStatus {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.client.get_status(replica).await {
                Ok(status) if condition(&status) => return status,
                result => assert!(Instant::now() < deadline, "replica {replica} is still in state {result:?}"),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn read_log(&self, replica: ReplicaId) -> String {
        std::fs::read_to_string(self.cluster.get_directory().get_log_path(replica)).unwrap()
    }

    /// Returns the log of `replica` from byte `offset` on, once that part contains one of `texts`. A separate thread writes
    /// the log, so a line can follow the status that it describes.
    pub async fn wait_for_log(&self, replica: ReplicaId, offset: usize, texts: &[&str]) -> String {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let log = self.read_log(replica).split_off(offset);
            if texts.iter().any(|text| log.contains(text)) {
                return log;
            }
            assert!(Instant::now() < deadline, "the log of replica {replica} has none of {texts:?}: {log}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return self.cluster.check_processes().unwrap_or_else(|error| panic!("{error}"));
        }
        for (replica, _) in self.cluster.get_registry().iter_replicas() {
            let log = std::fs::read_to_string(self.cluster.get_directory().get_log_path(replica));
            eprintln!("log of replica {replica}:\n{}", log.unwrap_or_default());
        }
    }
}

pub fn create_directory(group_sizes: &[usize]) -> (TempDir, ClusterDirectory) {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::create(temporary_directory.path(), group_sizes, 0, Limits::default()).unwrap();
    (temporary_directory, directory)
}

pub fn build_addition(counter: &str, amount: u64) -> MethodCall {
    build_call(counter, "add", &(amount,)).unwrap()
}

/// Returns the ID of `member` of group 0.
pub fn build_member_id(member: u8) -> ReplicaId {
    ReplicaId { group: GroupId(0), member }
}
