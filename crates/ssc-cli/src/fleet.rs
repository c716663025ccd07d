//! The commands that create a cluster on several hosts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use serde_json::{Value, json};
use ssc_cluster::{
    ClusterError, ClusterPlan, HostDirectory, Initialization, Inventory, UnitSettings, compute_fingerprint,
    coordinate_initialization, create_host_key, deal_host_directories, take_part_in_initialization,
    write_systemd_units,
};
use ssc_types::{Digest, Registry, ReplicaId};

use crate::backup::OriginArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};

#[derive(Args)]
pub struct ClusterInitArguments {
    #[command(flatten)]
    files: ClusterDealArguments,
    /// The address at which the hosts reach this command, such as 0.0.0.0:7399
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "dry_run")]
    listen: Option<String>,
    /// Print the placement and write nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Args)]
pub struct ClusterDealArguments {
    /// The hosts, and the number and size of the groups
    #[arg(value_name = "INVENTORY.toml")]
    inventory: PathBuf,
    /// The directory to create
    #[arg(long, value_name = "DIRECTORY", default_value = "cluster")]
    output_dir: PathBuf,
    #[command(flatten)]
    origin: OriginArguments,
}

#[derive(Args)]
pub struct ClusterUnitsArguments {
    /// The hosts, and the number and size of the groups
    #[arg(value_name = "INVENTORY.toml")]
    inventory: PathBuf,
    /// Gets one directory per host
    #[arg(long, value_name = "DIRECTORY", default_value = "units")]
    output_dir: PathBuf,
    /// The cluster file on this machine, whose registry says which host has which replica
    #[arg(long, alias = "grown", env = "SSC_CLUSTER", value_name = "FILE")]
    registry: PathBuf,
    #[command(flatten)]
    settings: UnitSettings,
}

#[derive(Args)]
pub struct NodeKeygenArguments {
    /// The cluster file that `ssc node init` will create. The key goes to keys/host.key beside it
    #[arg(long, env = "SSC_CLUSTER", value_name = "FILE")]
    pub cluster: PathBuf,
    /// The name of this host in the inventory
    #[arg(long, value_name = "NAME")]
    host: String,
    /// Create the key for `ssc node grow` instead, under growth/ beside the cluster file
    #[arg(long)]
    grow: bool,
}

#[derive(Args)]
pub struct NodeInitArguments {
    /// The cluster file in the directory of this host
    #[arg(long, env = "SSC_CLUSTER", value_name = "FILE")]
    pub cluster: PathBuf,
    /// The parent of the data directories [default: data beside the cluster file]
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: Option<PathBuf>,
    #[command(flatten)]
    key_generation: KeyGenerationArguments,
    /// This host replaces a lost one, so its replicas must recover from their peers before they vote
    #[arg(long, conflicts_with = "inventory")]
    replacement: bool,
}

#[derive(Args)]
pub struct KeyGenerationArguments {
    /// Generate the keys and the cluster file with the other hosts of this inventory
    #[arg(long, value_name = "FILE", requires = "coordinator")]
    inventory: Option<PathBuf>,
    /// The address of `ssc cluster init`
    #[arg(long, value_name = "HOST:PORT", requires = "inventory")]
    coordinator: Option<String>,
}

impl KeyGenerationArguments {
    /// Takes part in the key generation if the options ask for one, and returns the fingerprint of the cluster file.
    pub async fn generate_keys(
        &self,
        cluster_path: &Path,
        origin: Option<Registry>,
        printer: Printer,
    ) -> Result<Option<Digest>> {
        let (Some(inventory), Some(address)) = (&self.inventory, &self.coordinator) else { return Ok(None) };
        let plan = load_plan(inventory, origin)?;
        let fingerprint =
            compute_fingerprint(&take_part_in_initialization(&plan, cluster_path, address, print_diagnostic).await?);
        printer.print_text(format_args!("the cluster file has fingerprint {fingerprint}"));
        Ok(Some(fingerprint))
    }
}

fn load_plan(path: &Path, origin: Option<Registry>) -> Result<ClusterPlan> {
    ClusterPlan::new(&Inventory { origin, ..Inventory::load_file(path)? }).with_context(|| path.display().to_string())
}

/// Prints the replicas of each host of the inventory at `path`, and returns the same as JSON.
fn print_placement(path: &Path, origin: Option<Registry>, printer: Printer) -> Result<Vec<Value>> {
    let inventory = Inventory { origin, ..Inventory::load_file(path)? };
    let old_namespaces = inventory.origin.iter().flat_map(|origin| origin.namespaces.keys());
    for namespace in old_namespaces.filter(|namespace| !inventory.namespaces.contains(namespace)) {
        print_diagnostic(format_args!(
            "warning: the inventory does not list the namespace {namespace:?} of the backup. Its services run, but it has no \
             owner, controller or worker until `ssc registry set-namespace` names its keys"
        ));
    }
    Ok(print_hosts(&inventory, inventory.place_replicas().with_context(|| path.display().to_string())?, printer))
}

/// Prints `placements` by host, and returns the same as JSON.
pub fn print_hosts(
    inventory: &Inventory,
    placements: BTreeMap<ssc_types::ReplicaId, ssc_cluster::Placement>,
    printer: Printer,
) -> Vec<Value> {
    let mut replicas_by_host = vec![Vec::new(); inventory.hosts.len()];
    for (replica, placement) in placements {
        replicas_by_host[placement.host_index].push(replica.to_string());
    }
    let mut hosts = Vec::new();
    for (host, replicas) in inventory.hosts.iter().zip(replicas_by_host) {
        let (name, domain) = (&host.name, host.get_failure_domain());
        let replica_list = if replicas.is_empty() { "unused".into() } else { replicas.join(" ") };
        printer.print_text(format_args!("{name} (failure domain {domain}): {replica_list}"));
        hosts.push(json!({ "name": name, "failure_domain": domain, "replicas": replicas }));
    }
    hosts
}

pub async fn run_cluster_init(arguments: ClusterInitArguments, printer: Printer) -> Result<ExitStatus> {
    let ClusterDealArguments { inventory, output_dir, origin } = arguments.files;
    let origin = origin.load_origin().await?;
    let hosts = print_placement(&inventory, origin.clone(), printer)?;
    let Some(address) = arguments.listen.filter(|_| !arguments.dry_run) else {
        printer.print_json(&json!({ "hosts": hosts }));
        return Ok(ExitStatus::Success);
    };
    let registry =
        coordinate_initialization(load_plan(&inventory, origin)?.into(), &output_dir, &address, print_diagnostic)
            .await?;
    let (cluster, fingerprint) = (registry.cluster, compute_fingerprint(&registry));
    printer.print_result(
        &json!({ "cluster": cluster, "fingerprint": fingerprint, "hosts": hosts }),
        format_args!("created {} with fingerprint {fingerprint}", output_dir.join("cluster.toml").display()),
    );
    Ok(ExitStatus::Success)
}

pub async fn run_cluster_deal(arguments: ClusterDealArguments, printer: Printer) -> Result<ExitStatus> {
    let origin = arguments.origin.load_origin().await?;
    let hosts = print_placement(&arguments.inventory, origin.clone(), printer)?;
    let inventory = Inventory { origin, ..Inventory::load_file(&arguments.inventory)? };
    let cluster = deal_host_directories(&arguments.output_dir, &inventory)?.cluster;
    printer.print_result(
        &json!({ "cluster": cluster, "hosts": hosts }),
        format_args!(
            "dealt cluster {cluster}; move each directory under {} to its host, and run `ssc node init` there",
            arguments.output_dir.join("hosts").display()
        ),
    );
    Ok(ExitStatus::Success)
}

pub fn run_cluster_units(arguments: ClusterUnitsArguments, printer: Printer) -> Result<ExitStatus> {
    let inventory = Inventory::load_file(&arguments.inventory)?;
    let cluster = crate::cluster::ClusterArguments::from(arguments.registry);
    let registry = crate::block_on(crate::registry::Session::connect_during_outage(&cluster))?.get_registry();
    let (actual, expected) = (registry.groups.len(), inventory.groups);
    anyhow::ensure!(actual == expected, "the registry has {actual} groups, and the inventory {expected}");
    let placements = inventory.locate_replicas(&registry)?;
    let paths = write_systemd_units(&arguments.output_dir, &inventory, placements, &arguments.settings)?;
    printer.print_result(
        &json!({ "units": Vec::from_iter(paths.iter().map(|path| path.to_string_lossy())) }),
        format_args!(
            "wrote {} units; copy {}/NAME/* to /etc/systemd/system on host NAME, and run `systemctl enable --now ssc.target`",
            paths.len(),
            arguments.output_dir.display()
        ),
    );
    Ok(ExitStatus::Success)
}

pub fn run_node_keygen(arguments: NodeKeygenArguments, printer: Printer) -> Result<ExitStatus> {
    let key = match arguments.grow {
        true => ssc_cluster::StagedKeys::new(&arguments.cluster).create_host_key()?,
        false => create_host_key(&arguments.cluster)?,
    };
    // A JSON string is also a TOML key.
    let line = format!("{} = \"{key}\"", json!(arguments.host));
    printer.print_result(&json!({ "host": arguments.host, "public_key": key }), line);
    Ok(ExitStatus::Success)
}

pub async fn run_node_init(arguments: NodeInitArguments, printer: Printer) -> Result<ExitStatus> {
    let fingerprint = arguments.key_generation.generate_keys(&arguments.cluster, None, printer).await?;
    let directory = HostDirectory::open(&arguments.cluster, arguments.data_dir.as_deref())?;
    let results = match directory.initialize_replicas(arguments.replacement).await {
        Err(ClusterError::AlreadyInitialized(_)) if fingerprint.is_some() => BTreeMap::new(),
        results => results?,
    };
    print_initialization(&directory, &results, fingerprint, printer);
    Ok(ExitStatus::Success)
}

pub fn print_initialization(
    directory: &HostDirectory,
    results: &BTreeMap<ReplicaId, Initialization>,
    fingerprint: Option<Digest>,
    printer: Printer,
) {
    for (replica, result) in results {
        let path = directory.get_data_path(*replica);
        printer.print_text(match result {
            Initialization::Initialized => format!("replica {replica}: initialized {}", path.display()),
            Initialization::Kept => format!("replica {replica}: kept the content of {}", path.display()),
            Initialization::Recovers => format!("replica {replica}: will recover from its peers before it votes"),
        });
    }
    let results = BTreeMap::from_iter(results.iter().map(|(replica, result)| (replica.to_string(), result)));
    printer.print_json(&json!({ "fingerprint": fingerprint, "replicas": results }));
}
