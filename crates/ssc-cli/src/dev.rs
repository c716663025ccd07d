//! `ssc dev`: a cluster on this host, with one process per replica, a gateway and the balancer.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::{Value, json};
use ssc_balancer::{Balancer, BalancerEvent};
use ssc_cluster::{ClusterDirectory, ClusterError, LocalCluster, LocalClusterOptions};
use ssc_store::LockedFile;
use ssc_types::{Limits, Registry};
use ssc_worker::{Endpoint, load_endpoints};

use crate::cluster::ClusterArguments;
use crate::gateway::bind_local_gateway;
use crate::output::{ExitStatus, Printer, print_diagnostic, print_error};
use crate::signal::StopSignals;
use crate::worker::create_worker;

const DEFAULT_GROUP_COUNT: u16 = 2;
const DEFAULT_GROUP_SIZE: u8 = 4;
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const PROCESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct DevArguments {
    /// The number of groups of a new cluster [default: 2]
    #[arg(long, value_name = "N")]
    groups: Option<u16>,
    /// The number of replicas per group of a new cluster: 1, 4, 7, 10 or 13 [default: 4]
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
    /// The directory for the cluster file, keys, data and logs
    #[arg(long, value_name = "DIR", default_value = ".ssc")]
    pub data_dir: PathBuf,
    /// The first of the consecutive ports of a new cluster [default: any free ports]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// The loopback port of the HTTP gateway [default: that of the previous run, or any free port]
    #[arg(long, value_name = "P")]
    gateway_port: Option<u16>,
    /// Do not run `ssc cluster rebalance --watch`, so that services stay in their groups under load
    #[arg(long)]
    no_balancer: bool,
    /// Also run `ssc worker` with this configuration file and the developer key
    #[arg(long, value_name = "CONFIG")]
    worker: Option<PathBuf>,
}

impl DevArguments {
    fn open_or_create_directory(&self) -> Result<ClusterDirectory> {
        if ClusterDirectory::contains_cluster(&self.data_dir) {
            let directory = ClusterDirectory::open(&self.data_dir)?;
            self.check_options(&load_newest_registry(&directory)).with_context(|| {
                format!(
                    "cannot resume the cluster in {}; omit the option or use another --data-dir",
                    self.data_dir.display()
                )
            })?;
            return Ok(directory);
        }
        let group_size = self.replicas.unwrap_or(DEFAULT_GROUP_SIZE);
        let group_sizes = vec![group_size.into(); self.groups.unwrap_or(DEFAULT_GROUP_COUNT).into()];
        Ok(ClusterDirectory::create(&self.data_dir, &group_sizes, self.base_port.unwrap_or(0), Limits::default())?)
    }

    fn check_options(&self, registry: &Registry) -> Result<()> {
        if let Some(groups) = self.groups {
            let group_count = registry.groups.len();
            ensure!(group_count == usize::from(groups), "--groups is {groups}, but it has {group_count} groups");
        }
        if let Some(replicas) = self.replicas
            && let Some((id, group)) =
                registry.iter_active_groups().find(|(_, group)| group.members.len() != usize::from(replicas))
        {
            bail!("--replicas is {replicas}, but group {id} has {} replicas", group.members.len());
        }
        if let Some(port) = self.base_port.filter(|port| *port != 0) {
            let address = &registry.groups[0].members[0].address;
            ensure!(address.ends_with(&format!(":{port}")), "--base-port is {port}, but replica 0.0 is at {address}");
        }
        Ok(())
    }
}

/// Returns the registry with the groups that `ssc cluster grow` has added.
fn load_newest_registry(directory: &ClusterDirectory) -> std::sync::Arc<Registry> {
    let key_path = directory.get_key_path(ssc_types::ReplicaId { group: ssc_types::GroupId(0), member: 0 });
    let history = ssc_node::load_replica_history(&directory.get_cluster_path(), &key_path).ok();
    let registry = history.map(|(_, history)| history.get_registry().clone());
    registry.filter(|registry| registry.has_added_groups()).unwrap_or_else(|| directory.get_registry().clone())
}

/// Without the lock, a second `ssc dev` would take the replicas of the first for its own.
fn lock_directory(path: &Path) -> Result<LockedFile> {
    let lock = fs::create_dir_all(path).and_then(|()| File::open(path));
    let lock = lock.with_context(|| format!("cannot open the directory {}", path.display()))?;
    match LockedFile::try_lock(lock) {
        Err(TryLockError::WouldBlock) => bail!("another `ssc dev` is running in {}", path.display()),
        result => result.with_context(|| format!("cannot lock the directory {}", path.display())),
    }
}

/// Starts the replicas of `directory` from this executable and waits until all are serving.
pub async fn start_cluster(directory: ClusterDirectory) -> Result<LocalCluster> {
    let executable = std::env::current_exe().context("cannot find the ssc executable")?;
    let cluster = LocalCluster::start(executable, directory, LocalClusterOptions::default())?;
    cluster.wait_until_ready(READY_TIMEOUT).await?;
    Ok(cluster)
}

pub async fn run_dev(arguments: DevArguments, printer: Printer) -> Result<ExitStatus> {
    let mut signals = StopSignals::install()?;
    let endpoints = arguments.worker.as_deref().map(load_endpoints).transpose()?;
    let _lock = lock_directory(&arguments.data_dir)?;
    let directory = arguments.open_or_create_directory()?;
    // Dropping the cluster stops its replicas.
    tokio::select! {
        result = serve_cluster(directory, endpoints, &arguments, printer) => result?,
        () = signals.wait_for_signal() => {}
    }
    printer.print_result(&json!({ "event": "stopped" }), "stopped");
    Ok(ExitStatus::Success)
}

/// Returns only an error.
async fn serve_cluster(
    directory: ClusterDirectory,
    endpoints: Option<Vec<Endpoint>>,
    arguments: &DevArguments,
    printer: Printer,
) -> Result<()> {
    let cluster = start_cluster(directory).await?;
    // The replicas listen first, so that the gateway cannot take one of their ports.
    let bind_gateway = |port| bind_local_gateway(cluster.get_registry().clone(), port);
    let url_path = arguments.data_dir.join("gateway.url");
    let previous_port = fs::read_to_string(&url_path).ok().and_then(|url| url.trim().rsplit(':').next()?.parse().ok());
    let gateway = match bind_gateway(arguments.gateway_port.or(previous_port).unwrap_or(0)).await {
        // A free port is an ephemeral one, which any connection of this host may have taken since.
        Err(error) if arguments.gateway_port.is_none() => {
            print_diagnostic(format_args!("warning: {error}; the gateway takes another port"));
            bind_gateway(0).await?
        }
        result => result?,
    };
    let gateway_url = gateway.get_url();
    fs::write(&url_path, format!("{gateway_url}\n")).with_context(|| format!("cannot write {}", url_path.display()))?;
    tokio::spawn(gateway.serve_connections());
    if let Some(endpoints) = endpoints {
        let arguments = ClusterArguments::from(cluster.get_directory().get_cluster_path());
        let worker = create_worker(endpoints, &arguments, arguments.load_key(&None)?)?;
        tokio::spawn(worker.serve_calls(std::future::pending()));
    }
    print_ready(&cluster, &gateway_url, printer);
    let balancer = (!arguments.no_balancer).then(|| create_balancer(&cluster));
    let run_balancer = async {
        match balancer {
            Some(Ok(mut balancer)) => match balancer.run_forever().await {},
            Some(Err(error)) => print_diagnostic(format_args!("warning: the balancer does not run: {error:#}")),
            None => {}
        }
        Ok(())
    };
    tokio::try_join!(report_exits(cluster), run_balancer).map(drop)
}

fn create_balancer(cluster: &LocalCluster) -> Result<Balancer> {
    let key = cluster.get_directory().load_operator_key()?;
    Balancer::with_defaults(cluster.get_registry().clone(), key, |event| {
        // Stopped groups are common here, and `ssc status` describes them.
        if let BalancerEvent::Planned { .. } | BalancerEvent::Moved { .. } = event {
            print_diagnostic(format_args!("balancer: {event}"));
        }
    })
}

/// Returns only an error. A replica that exits is reported and stays down, so that users can try out faults.
pub async fn report_exits(mut cluster: LocalCluster) -> Result<()> {
    loop {
        tokio::time::sleep(PROCESS_CHECK_INTERVAL).await;
        cluster.start_added_replicas()?;
        while let Err(error) = cluster.check_processes() {
            let ClusterError::Exited { replica, .. } = error else { return Err(error.into()) };
            cluster.kill(replica)?;
            print_error(&error.to_string());
            let cluster_path = cluster.get_directory().get_cluster_path();
            print_diagnostic(format_args!(
                "To restart it: ssc node run --cluster {} --replica {replica}",
                cluster_path.display()
            ));
        }
    }
}

pub fn describe_ready_event(cluster: &LocalCluster, gateway_url: &str) -> Value {
    let (directory, registry) = (cluster.get_directory(), load_newest_registry(cluster.get_directory()));
    let replicas = Vec::from_iter(registry.iter_replicas().map(|(id, member)| {
        json!({ "replica": id.to_string(), "address": member.address, "pid": cluster.get_process_id(id) })
    }));
    json!({
        "event": "ready",
        "cluster": directory.get_cluster_path().to_string_lossy(),
        "key": directory.get_developer_key_path().to_string_lossy(),
        "gateway": gateway_url,
        "group_count": registry.groups.len(),
        "replicas": replicas,
    })
}

fn print_ready(cluster: &LocalCluster, gateway_url: &str, printer: Printer) {
    let (directory, registry) = (cluster.get_directory(), load_newest_registry(cluster.get_directory()));
    let (cluster_path, group_count) = (directory.get_cluster_path(), registry.groups.len());
    let text = format!(
        "ready: groups={group_count} replicas={} cluster={}",
        registry.groups[0].members.len(),
        cluster_path.display()
    );
    printer.print_result(&describe_ready_event(cluster, gateway_url), &text);
    if printer.is_json {
        print_diagnostic(text);
    }
    print_diagnostic(format_args!("gateway: {gateway_url}"));
}
