//! The worker: it leases the external calls of services, sends them to the servers in its configuration, and reports the
//! responses. It stores nothing, so any number of workers may serve an endpoint, and any of them may be killed.
//!
//! `docs/external-calls.md` describes the configuration and the guarantees.

mod config;
mod endpoint;
mod http_client;
mod metrics;
mod queue;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ssc_client::{Client, ClientSettings, SigningKey};
use tokio::sync::watch;

pub use crate::config::load_endpoints;
pub use crate::endpoint::Endpoint;
pub use crate::metrics::WorkerMetrics;
use crate::queue::{CallQueue, Connection, MIN_UPLOAD_BYTES, WAIT_DURATION};

/// Serves the calls of all services of its endpoints.
pub struct Worker {
    connection: Arc<Connection>,
    endpoints: Vec<Arc<Endpoint>>,
}

impl Worker {
    /// `client` leases the calls, and its siblings take its settings. `print_warning` gets at most two lines per service, endpoint and 10 s.
    pub fn new(
        endpoints: Vec<Endpoint>,
        key: SigningKey,
        client: Client,
        print_warning: impl Fn(&str) + Send + Sync + 'static,
    ) -> Result<Self> {
        // A client takes a pending request for a sign of a slow replica, so the waits have their own.
        let min_attempt_timeout = WAIT_DURATION + Duration::from_secs(1);
        let settings = client.get_settings();
        let connection = Connection {
            waiting_client: client.create_sibling(ClientSettings { min_attempt_timeout, ..settings.clone() })?,
            upload_clients: MIN_UPLOAD_BYTES
                .iter()
                .map(|_| client.create_sibling(settings.clone()))
                .collect::<Result<_, _>>()?,
            client,
            key,
            metrics: WorkerMetrics::new(),
            print_warning: Box::new(print_warning),
        };
        Ok(Self { connection: connection.into(), endpoints: endpoints.into_iter().map(Arc::new).collect() })
    }

    /// Returns the metrics that [`Self::serve_calls`] updates.
    pub fn get_metrics(&self) -> WorkerMetrics {
        self.connection.metrics.clone()
    }

    /// Serves calls until `stop` completes. Then it finishes and reports its attempts, for at most one lease.
    pub async fn serve_calls(self, stop: impl Future<Output = ()>) {
        let (stop_sender, is_stopping) = watch::channel(false);
        let mut queues = tokio::task::JoinSet::new();
        for endpoint in &self.endpoints {
            for service in &endpoint.services {
                let queue = CallQueue::new(self.connection.clone(), endpoint.clone(), service.clone());
                queues.spawn(Arc::new(queue).serve_calls(is_stopping.clone()));
            }
        }
        tokio::select! {
            () = stop => {}
            Some(Err(error)) = queues.join_next() => std::panic::resume_unwind(error.into_panic()),
        }
        stop_sender.send_replace(true);
        let lease_durations = self.endpoints.iter().map(|endpoint| endpoint.get_lease_duration());
        let _ = tokio::time::timeout(lease_durations.max().unwrap_or_default(), queues.join_all()).await;
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::{Operators, RegistryChange, RegistryRecord, RegistryUpdate, SignedUpdate};

    use super::*;

    #[test]
    fn all_clients_share_the_registry_history_of_the_lease_client() {
        let key = SigningKey::from_seed([1; 32]);
        // No client has a request, so none connects.
        let mut registry = ssc_crypto::deal_cluster(&[1], |_| "127.0.0.1:1".into(), [1; 32]).0;
        registry.operators = Operators::new([key.get_public_key()]);
        let lease_client = Client::new(registry.clone().into(), ClientSettings::default()).unwrap();
        let connection = Worker::new(Vec::new(), key.clone(), lease_client.clone(), |_| {}).unwrap().connection;

        let changes = vec![RegistryChange::SetMonitors { keys: vec![SigningKey::from_seed([2; 32]).get_public_key()] }];
        let update = RegistryUpdate::new(&registry, changes);
        let signatures = [(key.get_public_key(), key.sign(&update.build_statement()))].into();
        let mut history = lease_client.get_history();
        history.add_record(RegistryRecord::Update(SignedUpdate { update, signatures })).unwrap();
        lease_client.merge_history(&history);

        let get_version = |client: &Client| client.get_current_registry().version;
        assert_eq!([&connection.client, &connection.waiting_client].map(get_version), [2, 2]);
        assert_eq!(Vec::from_iter(connection.upload_clients.iter().map(get_version)), [2; MIN_UPLOAD_BYTES.len()]);
    }
}
