//! The options that select a cluster and a key.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use ssc_client::{
    Client, ClientSettings, RegistryHistory, SigningKey, load_delegation, load_history, load_signing_key,
};
use ssc_types::Registry;

const DEFAULT_CLUSTER_PATH: &str = ".ssc/cluster.toml";

#[derive(Args, Clone)]
pub struct ClusterArguments {
    /// The cluster file
    #[arg(long, env = "SSC_CLUSTER", value_name = "FILE", default_value = DEFAULT_CLUSTER_PATH)]
    cluster: PathBuf,
}

impl From<PathBuf> for ClusterArguments {
    fn from(cluster: PathBuf) -> Self {
        Self { cluster }
    }
}

impl ClusterArguments {
    pub fn get_path(&self) -> &Path {
        &self.cluster
    }

    /// Returns the newest registry that is stored locally.
    pub fn load_registry(&self) -> Result<Arc<Registry>> {
        Ok(self.load_history()?.1.get_registry().clone())
    }

    /// Returns the registry in the cluster file, and its history with the records that are stored beside it.
    pub fn load_history(&self) -> Result<(Arc<Registry>, RegistryHistory)> {
        ensure!(
            self.cluster.try_exists().unwrap_or(true),
            "the cluster file {} does not exist; start `ssc dev`, or set --cluster or SSC_CLUSTER",
            self.cluster.display()
        );
        Ok(load_history(&self.cluster)?)
    }

    pub fn create_client(&self, settings: ClientSettings) -> Result<Client> {
        let (registry, history) = self.load_history()?;
        static FIRST_WAIT: std::sync::Once = std::sync::Once::new();
        let report_wait = |cause| {
            FIRST_WAIT.call_once(|| crate::output::print_diagnostic(format_args!("waiting: {cause}; see `ssc status`")))
        };
        let client = Client::new(registry, ClientSettings { max_thread_count: 1, report_wait, ..settings })?;
        client.merge_history(&history);
        Ok(client)
    }

    fn get_default_key_path(&self) -> PathBuf {
        self.cluster.with_file_name("developer.key")
    }

    /// Reads the key at `path`, or else the default key if its file exists.
    pub fn find_key(&self, path: &Option<PathBuf>) -> Result<Option<SigningKey>> {
        let path = path.clone().or_else(|| Some(self.get_default_key_path()).filter(|path| path.exists()));
        Ok(path.map(load_signing_key).transpose()?)
    }

    /// Reads the operator key at `path`, or else the default one.
    pub fn load_operator_key(&self, path: Option<&PathBuf>) -> Result<SigningKey> {
        let path = path.cloned().unwrap_or_else(|| self.cluster.with_file_name(ssc_cluster::OPERATOR_KEY_FILE));
        load_signing_key(path).context("cannot load an operator key; see --operator-key")
    }

    pub fn load_key(&self, path: &Option<PathBuf>) -> Result<SigningKey> {
        self.find_key(path)?.ok_or_else(|| {
            anyhow::anyhow!(
                "the key file {} does not exist; set --key or SSC_KEY",
                self.get_default_key_path().display()
            )
        })
    }
}

#[derive(Args)]
pub struct RequestArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The key that signs the request [default: developer.key beside the cluster file]
    #[arg(long, env = "SSC_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Act as the account of this delegation, for which --key is the device key
    #[arg(long, env = "SSC_DELEGATION", value_name = "FILE")]
    delegation: Option<PathBuf>,
    /// How long to wait for a certified outcome. The request expires after half of it
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_s: u32,
}

impl RequestArguments {
    pub fn extend_timeout(&mut self, duration_s: u32) {
        self.timeout_s = self.timeout_s.saturating_add(duration_s);
    }

    pub fn create_client(&self) -> Result<Client> {
        let timeout = Duration::from_secs(self.timeout_s.into());
        let connect_timeout = timeout.min(Duration::from_secs(5));
        // A replica at its client limit still accepts an operator.
        let registry = self.cluster.load_registry()?;
        let admin_key =
            self.find_key().ok().flatten().filter(|key| registry.operators.keys.contains(&key.get_public_key()));
        let settings =
            ClientSettings { timeout, request_lifetime: timeout / 2, connect_timeout, admin_key, ..Default::default() };
        let client = self.cluster.create_client(settings)?;
        let Some(path) = &self.delegation else { return Ok(client) };
        Ok(client.with_delegation(load_delegation(path, client.get_registry().cluster)?))
    }

    /// Returns the options that select this cluster and account, each after a space and quoted for a shell.
    pub fn format_options(&self) -> String {
        let cluster = Some(self.cluster.get_path()).filter(|path| *path != DEFAULT_CLUSTER_PATH);
        let options = [("cluster", cluster), ("key", self.key.as_deref()), ("delegation", self.delegation.as_deref())];
        let format_option = |(name, path): (_, Option<&Path>)| {
            Some(format!(
                " --{name}={}",
                shlex::try_quote(&path?.to_string_lossy()).expect("no argument contains a NUL")
            ))
        };
        options.into_iter().filter_map(format_option).collect()
    }

    /// Returns `None` if neither a key nor a delegation is named, and the default key file does not exist.
    pub fn find_key(&self) -> Result<Option<SigningKey>> {
        if self.delegation.is_some() { self.load_key().map(Some) } else { self.cluster.find_key(&self.key) }
    }

    pub fn load_key(&self) -> Result<SigningKey> {
        self.cluster.load_key(&self.key)
    }
}
