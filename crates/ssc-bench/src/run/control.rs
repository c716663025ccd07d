//! Coordinates generators through the cluster itself, in the pages of one extra profile service.
//!
//! Shard 0 deploys, all shards preload, and shard 0 then publishes a run ID. Every other shard answers with that ID and a fresh nonce, and
//! starts when shard 0 publishes the list of nonces. Records of earlier, aborted runs therefore start nothing.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteArray, ByteBuf};
use ssc_types::{Bytes, CallOutcome, Digest, ServiceName, codec};

use crate::beryl::wire::{Page, build_call, decode_cbor, require_reply};
use crate::beryl::{Deployment, retry_request};
use crate::population::ServiceType;
use crate::workload::Population;

/// How long a generator waits for the others to start.
const JOIN_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

const SETUP_PAGE: u32 = 0;
const RUN_ID_PAGE: u32 = 1;
const START_PAGE: u32 = 2;
/// Holds, at an offset of its index, the shard count with which a shard has preloaded its part.
const FIRST_PRELOAD_PAGE: u32 = 1 << 16;

/// The steps of the setup that are finished.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SetupRecord {
    pub population: Population,
    pub modules: [Digest; 4],
    pub is_preloaded: bool,
    pub is_minted: bool,
}

/// The state of one shard.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ShardRecord {
    run_id: u64,
    nonce: u64,
    settings_digest: [u8; 32],
    is_finished: bool,
}

/// One generator's access to the control service.
pub struct Control<'a> {
    deployment: &'a Deployment,
    name: ServiceName,
    shard_index: u32,
    shard_count: u32,
    record: ShardRecord,
}

impl<'a> Control<'a> {
    /// `settings_digest` covers everything on which the generators must agree.
    pub fn new(
        deployment: &'a Deployment,
        shard_index: u32,
        shard_count: u32,
        settings_digest: [u8; 32],
    ) -> Result<Self> {
        let name = format!("{}/control/0", deployment.name_prefix).parse()?;
        let record = ShardRecord { run_id: rand::random(), nonce: rand::random(), settings_digest, is_finished: false };
        Ok(Self { deployment, name, shard_index, shard_count, record })
    }

    pub fn get_run_id(&self) -> u64 {
        self.record.run_id
    }

    pub async fn deploy_service(&self) -> Result<()> {
        let module = Deployment::compute_module_digests()[ServiceType::Profile as usize];
        self.deployment.deploy_service(&self.name, module, Bytes::new()).await
    }

    pub async fn read_setup(&self) -> Result<Option<SetupRecord>> {
        self.read_page(SETUP_PAGE).await
    }

    pub async fn write_setup(&self, setup: &SetupRecord) -> Result<()> {
        self.write_page(SETUP_PAGE, setup).await
    }

    /// Waits until shard 0 has deployed the modules of this build.
    pub async fn wait_for_deployment(&self) -> Result<SetupRecord> {
        let is_deployed = |setup: &SetupRecord| setup.modules == Deployment::compute_module_digests();
        let setup = self.wait_for_page(SETUP_PAGE, Instant::now() + JOIN_TIMEOUT, is_deployed).await?;
        setup.with_context(|| describe_missing_shard(0))
    }

    /// Preloads the part of this shard, unless an earlier run has. Shard 0 then waits for the other parts.
    pub async fn preload_part(&self, preload: impl AsyncFnOnce() -> Result<()>) -> Result<()> {
        let own_page = FIRST_PRELOAD_PAGE + self.shard_index;
        if self.read_page(own_page).await? != Some(self.shard_count) {
            preload().await?;
            self.write_page(own_page, &self.shard_count).await?;
        }
        let deadline = Instant::now() + JOIN_TIMEOUT;
        for index in (1..self.shard_count).filter(|_| self.shard_index == 0) {
            let part =
                self.wait_for_page(FIRST_PRELOAD_PAGE + index, deadline, |count: &u32| *count == self.shard_count);
            part.await?.with_context(|| describe_missing_shard(index))?;
        }
        Ok(())
    }

    /// As shard 0: announces the run, waits for all other shards, and lets them start.
    pub async fn start_run(&self) -> Result<()> {
        if self.shard_count == 1 {
            return Ok(());
        }
        self.write_page(RUN_ID_PAGE, &self.record.run_id).await?;
        let (deadline, mut records) = (Instant::now() + JOIN_TIMEOUT, vec![self.record]);
        for shard_index in 1..self.shard_count {
            let record = self.wait_for_shard(shard_index, false, deadline).await?;
            records.push(record.with_context(|| describe_missing_shard(shard_index))?);
        }
        self.write_page(START_PAGE, &records).await?;
        ensure_same_settings(&records)
    }

    /// As another shard: calls `prepare` for each run that shard 0 announces, until one of them starts.
    pub async fn join_run<T>(&mut self, prepare: impl AsyncFn() -> Result<T>) -> Result<T> {
        let (deadline, mut prepared) = (Instant::now() + JOIN_TIMEOUT, None);
        while Instant::now() < deadline {
            if let Some(run_id) = self.read_page(RUN_ID_PAGE).await?.filter(|run_id| *run_id != self.record.run_id) {
                prepared = Some(prepare().await?);
                self.record.run_id = run_id;
                self.write_page(get_shard_page(self.shard_index), &self.record).await?;
            }
            let records: Vec<ShardRecord> = self.read_page(START_PAGE).await?.unwrap_or_default();
            if let Some(value) = prepared.take_if(|_| records.contains(&self.record)) {
                return ensure_same_settings(&records).map(|()| value);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!(describe_missing_shard(0))
    }

    /// Announces that this shard sends no more updates, and waits at most `timeout` for the others to do so.
    pub async fn finish_run(&self, timeout: Duration) -> Result<()> {
        if self.shard_count == 1 {
            return Ok(());
        }
        self.write_page(get_shard_page(self.shard_index), &ShardRecord { is_finished: true, ..self.record }).await?;
        let deadline = Instant::now() + timeout;
        for shard_index in 0..self.shard_count {
            let record = self.wait_for_shard(shard_index, true, deadline).await?;
            ensure!(record.is_some(), "shard {shard_index} did not finish within {} s", timeout.as_secs());
        }
        Ok(())
    }

    async fn wait_for_shard(
        &self,
        shard_index: u32,
        is_finished: bool,
        deadline: Instant,
    ) -> Result<Option<ShardRecord>> {
        let is_expected =
            |record: &ShardRecord| record.run_id == self.record.run_id && record.is_finished == is_finished;
        self.wait_for_page(get_shard_page(shard_index), deadline, is_expected).await
    }

    /// Returns `None` if the page has no expected value at `deadline`.
    async fn wait_for_page<T: DeserializeOwned>(
        &self,
        page: u32,
        deadline: Instant,
        is_expected: impl Fn(&T) -> bool,
    ) -> Result<Option<T>> {
        loop {
            let value = self.read_page(page).await?.filter(&is_expected);
            if value.is_some() || Instant::now() >= deadline {
                return Ok(value);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn write_page(&self, page: u32, value: &impl Serialize) -> Result<()> {
        let data = ByteBuf::from(codec::encode(value));
        self.deployment.run_setup_update(&self.name, "set_profile", &(0, page, data)).await
    }

    /// Returns `None` if the page or the service does not exist.
    async fn read_page<T: DeserializeOwned>(&self, page: u32) -> Result<Option<T>> {
        let user = ByteArray::new(self.deployment.administrator.get_public_key().0);
        let call = build_call(&self.name, "get_profile", &(user, page));
        let outcome = retry_request(|| self.deployment.client.query(None, call.clone())).await;
        let value = match outcome.with_context(|| format!("cannot read {}", self.name))? {
            CallOutcome::Rejected(_) => return Ok(None),
            outcome => require_reply(outcome)?,
        };
        let (_, page): (u64, Option<Page>) = decode_cbor(&value)?;
        Ok(page.and_then(|(_, _, data)| codec::decode(data).ok()))
    }
}

fn get_shard_page(shard_index: u32) -> u32 {
    START_PAGE + 1 + shard_index
}

fn describe_missing_shard(shard_index: u32) -> String {
    format!(
        "shard {shard_index} did not join within {} s; start every shard with the same workload, options and key",
        JOIN_TIMEOUT.as_secs()
    )
}

fn ensure_same_settings(records: &[ShardRecord]) -> Result<()> {
    match records.iter().position(|record| record.settings_digest != records[0].settings_digest) {
        Some(index) => bail!("shard {index} has another workload, scale or shard count than shard 0"),
        None => Ok(()),
    }
}
