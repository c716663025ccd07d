//! A client of Beryl, the example application: its embedded modules, its deployment and its operations.

mod audit;
pub(crate) mod operations;
pub(crate) mod payload;
mod setup;
mod users;
pub mod wire;

use std::future::Future;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::IgnoredAny;
use ssc_client::{CertifiedOutcome, Client, ClientError};
use ssc_crypto::SigningKey;
use ssc_types::{Bytes, CallOutcome, GroupId, ServiceName};

pub use self::setup::{OPENING_BALANCE, get_module};
pub use self::users::UserKeys;
use self::wire::{build_call, decode_success, require_reply};
use crate::population::ServiceIndex;
use crate::workload::Population;

/// The namespace of the Beryl services.
pub const NAMESPACE: &str = "beryl";
/// How long a request outside the phases is repeated while its group is unavailable.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// One population of Beryl services in one cluster.
pub struct Deployment {
    /// The client of the cluster.
    pub client: Client,
    /// The key that deploys the services, and so may mint and import.
    pub administrator: SigningKey,
    /// The numbers of users and services.
    pub population: Population,
    /// The start of the service names, such as `beryl` for `beryl/room/7`.
    pub name_prefix: String,
    /// The group of each service.
    pub service_groups: Vec<GroupId>,
    /// The keys of the users.
    pub user_keys: UserKeys,
    names: Vec<ServiceName>,
    group_count: usize,
}

impl Deployment {
    /// Describes a deployment without sending anything. `population` has at least one service of each type.
    pub fn new(client: Client, administrator: SigningKey, population: Population, name_prefix: &str) -> Result<Self> {
        let registry = client.get_registry().clone();
        let names = (0..population.get_service_count())
            .map(|service| population.format_service_name(name_prefix, service).parse())
            .collect::<Result<Vec<ServiceName>, _>>()?;
        Ok(Self {
            service_groups: names.iter().map(|name| client.route_service(name)).collect(),
            client,
            user_keys: UserKeys::new(&administrator, population.users),
            administrator,
            population,
            name_prefix: name_prefix.into(),
            names,
            group_count: registry.groups.len(),
        })
    }

    /// Updates `service_groups` from the routes of the client.
    pub fn update_service_groups(&mut self) {
        self.service_groups = self.names.iter().map(|name| self.client.route_service(name)).collect();
    }

    /// Returns the name of `service`.
    pub fn get_name(&self, service: ServiceIndex) -> &ServiceName {
        &self.names[service as usize]
    }

    /// Runs an update as the administrator. It is sent again if its outcome is unknown, so it must be harmless to
    /// repeat.
    pub(crate) async fn run_setup_update(
        &self,
        service: &ServiceName,
        method: &str,
        parameters: &impl Serialize,
    ) -> Result<()> {
        let call = build_call(service, method, parameters);
        let outcome = retry_request(|| self.client.update(&self.administrator, call.clone())).await;
        let value = outcome.and_then(require_reply).and_then(|value| decode_success::<IgnoredAny>(&value));
        value.map(drop).with_context(|| format!("cannot call {method} of {service}"))
    }

    /// Runs a public query and returns its CBOR value.
    pub async fn run_query(&self, service: &ServiceName, method: &str, parameters: &impl Serialize) -> Result<Bytes> {
        let call = build_call(service, method, parameters);
        let outcome = retry_request(|| self.client.query(None, call.clone())).await;
        outcome.and_then(require_reply).with_context(|| format!("cannot query {method} of {service}"))
    }
}

/// Repeats `send_request` until it returns an outcome or an invalid request, for at most [`RETRY_TIMEOUT`].
pub(crate) async fn retry_request<F>(send_request: impl Fn() -> F) -> Result<CallOutcome>
where
    F: Future<Output = Result<CertifiedOutcome, ClientError>>,
{
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let result = tokio::time::timeout_at(deadline.into(), send_request()).await;
        match result.with_context(|| format!("the group did not answer within {} s", RETRY_TIMEOUT.as_secs()))? {
            Ok(certified) => return Ok(certified.outcome),
            Err(error @ (ClientError::Invalid(_) | ClientError::Internal(_))) => return Err(error.into()),
            Err(error) if Instant::now() + RETRY_DELAY >= deadline => return Err(error.into()),
            Err(_) => tokio::time::sleep(RETRY_DELAY).await,
        }
    }
}
