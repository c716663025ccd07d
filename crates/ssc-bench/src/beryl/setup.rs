//! Deploys the Beryl services, preloads them and mints the users' money.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde_bytes::ByteBuf;
use ssc_client::Client;
use ssc_types::{Bytes, Digest, ServiceName};

use super::payload::{build_id, generate_payload};
use super::wire::{encode_cbor, require_reply};
use super::{Deployment, retry_request};
use crate::population::{ServiceIndex, ServiceType};
use crate::tasks::run_concurrently;

/// The amount that is minted for each user.
pub const OPENING_BALANCE: u64 = 1_000_000_000;
/// A timeline keeps at least this many entries, also without a preload.
const MIN_TIMELINE_CAPACITY: u32 = 32;
/// The number of records or users in one request.
const BATCH_SIZE: u64 = 256;
const DEPLOY_CONCURRENCY_PER_GROUP: usize = 256;
/// The size of the outstanding preload requests per group, which stays below the group's limit of queued requests.
const PRELOAD_BYTES_PER_GROUP: u64 = 4 << 20;
/// The same for all groups together, so that a host that runs many groups is not driven into view changes.
const MAX_PRELOAD_BYTES: u64 = 32 << 20;

/// Returns the committed Wasm module of `service_type`.
pub fn get_module(service_type: ServiceType) -> Bytes {
    Bytes::from_static(match service_type {
        ServiceType::Profile => include_bytes!("../../../../examples/beryl/modules/profile.wasm"),
        ServiceType::Feed => include_bytes!("../../../../examples/beryl/modules/feed.wasm"),
        ServiceType::Room => include_bytes!("../../../../examples/beryl/modules/room.wasm"),
        ServiceType::Payments => include_bytes!("../../../../examples/beryl/modules/payments.wasm"),
    })
}

impl Deployment {
    /// Returns the digests of the modules, in the order of [`ServiceType::ALL`].
    pub(crate) fn compute_module_digests() -> [Digest; 4] {
        ServiceType::ALL.map(|service_type| Client::compute_module_digest(&get_module(service_type)))
    }

    /// Uploads the modules, deploys and preloads every service, and gives every user an opening balance.
    pub async fn install_services(self: &Arc<Self>) -> Result<()> {
        self.upload_modules().await?;
        self.deploy_services(&ProgressBar::hidden()).await?;
        self.preload_services(0, 1, &ProgressBar::hidden()).await?;
        self.mint_balances(&ProgressBar::hidden()).await
    }

    /// Uploads the four modules to every open group.
    pub async fn upload_modules(self: &Arc<Self>) -> Result<()> {
        let groups = self.client.get_registry().list_open_groups().into_iter();
        let uploads = groups.flat_map(|group| ServiceType::ALL.map(|service_type| (group, service_type)));
        let upload_module = |(group, service_type)| {
            let this = self.clone();
            async move {
                let outcome =
                    retry_request(|| this.client.upload_module(&this.administrator, group, get_module(service_type)));
                let value = outcome.await.and_then(require_reply);
                value.map(drop).with_context(|| format!("cannot upload the {service_type:?} module to group {group}"))
            }
        };
        run_concurrently(uploads.map(upload_module), 32, &ProgressBar::hidden()).await.map(drop)
    }

    /// Deploys every service from the uploaded modules. An existing service keeps its state.
    pub async fn deploy_services(self: &Arc<Self>, progress: &ProgressBar) -> Result<()> {
        let digests = Self::compute_module_digests();
        let capacity = self.population.get_timeline_layout().0.max(MIN_TIMELINE_CAPACITY);
        let deploy_service = |service| {
            let (this, service_type) = (self.clone(), self.population.locate_service(service).0);
            let argument = encode_cbor(&if service_type == ServiceType::Profile { vec![] } else { vec![capacity] });
            async move { this.deploy_service(this.get_name(service), digests[service_type as usize], argument).await }
        };
        let services = 0..self.population.get_service_count();
        progress.set_length(services.len() as u64);
        let concurrency = DEPLOY_CONCURRENCY_PER_GROUP * self.group_count;
        run_concurrently(services.map(deploy_service), concurrency, progress).await.map(drop)
    }

    pub(crate) async fn deploy_service(&self, name: &ServiceName, module: Digest, argument: Bytes) -> Result<()> {
        let deploy = |argument| self.client.deploy_uploaded_module(&self.administrator, name.clone(), module, argument);
        let outcome = retry_request(|| async {
            match deploy(argument.clone()).await {
                // The service exists, and only `init` takes the argument.
                Ok(outcome) if outcome.is_rejected_for(ssc_types::RejectionReason::Conflict) => {
                    deploy(Bytes::new()).await
                }
                result => result,
            }
        });
        outcome.await.and_then(require_reply).map(drop).with_context(|| format!("cannot deploy {name}"))
    }

    /// Stores `preload_bytes_per_service` in every service whose index is `shard_index` modulo `shard_count`.
    pub async fn preload_services(
        self: &Arc<Self>,
        shard_index: u32,
        shard_count: u32,
        progress: &ProgressBar,
    ) -> Result<()> {
        let population = self.population;
        let count_records = |service| match population.locate_service(service) {
            _ if population.preload_bytes_per_service == 0 || service % shard_count != shard_index => 0,
            (ServiceType::Profile, rank) => {
                u64::from(population.count_home_users(rank, population.profiles))
                    * u64::from(population.get_page_layout().0)
            }
            _ => population.get_timeline_layout().0.into(),
        };
        let batches = list_batches(0..population.get_service_count(), count_records);
        progress.set_length(batches.len() as u64);
        let batch_bytes = population.preload_bytes_per_service.clamp(4096, BATCH_SIZE * 512);
        let concurrency = (PRELOAD_BYTES_PER_GROUP * self.group_count as u64 / u64::from(shard_count))
            .min(MAX_PRELOAD_BYTES)
            .div_ceil(batch_bytes);
        let imports = batches.into_iter().map(|(service, records)| self.clone().import_records(service, records));
        run_concurrently(imports, concurrency as usize, progress).await.map(drop)
    }

    async fn import_records(self: Arc<Self>, service: ServiceIndex, records: Range<u64>) -> Result<()> {
        let build_record = |record: u64, size| {
            let id = build_id(u64::from(service).wrapping_mul(0x9e37_79b9_7f4b).wrapping_add(record), size);
            (id, ByteBuf::from(generate_payload(id)))
        };
        let name = self.get_name(service);
        if let (ServiceType::Profile, rank) = self.population.locate_service(service) {
            let (page_count, page_bytes) = self.population.get_page_layout();
            let build_page = |record| {
                let user = rank + self.population.profiles * (record / u64::from(page_count)) as u32;
                let (id, data) = build_record(record, page_bytes);
                (self.get_user_id(user), record % u64::from(page_count), id, data)
            };
            return self.run_setup_update(name, "import_pages", &(records.map(build_page).collect::<Vec<_>>(),)).await;
        }
        let entry_bytes = self.population.get_timeline_layout().1;
        let entries: Vec<_> = records.map(|record| build_record(record, entry_bytes)).collect();
        self.run_setup_update(name, "import_entries", &(entries,)).await
    }

    /// Gives every user an opening balance in the user's home profile.
    pub async fn mint_balances(self: &Arc<Self>, progress: &ProgressBar) -> Result<()> {
        let profile_count = self.population.profiles;
        let batches =
            list_batches(0..profile_count, |rank| self.population.count_home_users(rank, profile_count).into());
        progress.set_length(batches.len() as u64);
        let mint_batch = |(profile, indices): (ServiceIndex, Range<u64>)| {
            let this = self.clone();
            async move {
                let users: Vec<_> =
                    indices.map(|index| this.get_user_id(profile + profile_count * index as u32)).collect();
                this.run_setup_update(this.get_name(profile), "mint", &(users, OPENING_BALANCE)).await
            }
        };
        run_concurrently(batches.into_iter().map(mint_batch), (64 * self.group_count).min(1024), progress)
            .await
            .map(drop)
    }
}

/// Splits the records of each service into batches, ordered so that consecutive batches go to different services.
fn list_batches(
    services: Range<ServiceIndex>,
    count_records: impl Fn(ServiceIndex) -> u64,
) -> Vec<(ServiceIndex, Range<u64>)> {
    let mut batches = Vec::new();
    for service in services {
        let record_count = count_records(service);
        let starts = (0..record_count).step_by(BATCH_SIZE as usize);
        batches.extend(starts.map(|start| (service, start..(start + BATCH_SIZE).min(record_count))));
    }
    batches.sort_by_key(|(_, records)| records.start);
    batches
}
