//! `ssc cluster init` and `ssc node init`: the files of a cluster on several hosts.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;
use ssc_node::{HostDirectory, Initialization, Inventory, create_host_directories};

use crate::output::{ExitStatus, Printer};

#[derive(Args)]
pub struct ClusterInitArguments {
    /// The hosts, and the number and size of the groups
    #[arg(value_name = "INVENTORY.toml")]
    inventory: PathBuf,
    /// The directory to create
    #[arg(long, value_name = "DIRECTORY", default_value = "cluster")]
    output_dir: PathBuf,
    /// Print the placement and write nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Args)]
pub struct NodeInitArguments {
    /// The cluster file in the directory of this host
    #[arg(long, env = "SSC_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// The parent of the data directories [default: data beside the cluster file]
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// This host replaces a lost one, so its replicas must recover from their peers before they vote
    #[arg(long)]
    replacement: bool,
}

pub fn run_cluster_init(arguments: ClusterInitArguments, printer: Printer) -> Result<ExitStatus> {
    let inventory = Inventory::load_file(&arguments.inventory)?;
    let placements = inventory.place_replicas().with_context(|| arguments.inventory.display().to_string())?;
    let create_directories = || create_host_directories(&arguments.output_dir, &inventory, &placements);
    let cluster = (!arguments.dry_run).then(create_directories).transpose()?.map(|registry| registry.cluster);

    let mut replicas_by_host = vec![Vec::new(); inventory.hosts.len()];
    for (replica, placement) in &placements {
        replicas_by_host[placement.host_index].push(replica.to_string());
    }
    let mut hosts = Vec::new();
    for (host, replicas) in inventory.hosts.iter().zip(replicas_by_host) {
        let (name, domain) = (&host.name, host.get_failure_domain());
        let replica_list = if replicas.is_empty() { "unused".into() } else { replicas.join(" ") };
        printer.print_text(format_args!("{name} (failure domain {domain}): {replica_list}"));
        hosts.push(json!({ "name": name, "failure_domain": domain, "replicas": replicas }));
    }
    if let Some(cluster) = cluster {
        printer.print_text(format_args!(
            "created cluster {cluster}; move each directory under {} to its host, and run `ssc node init` there",
            arguments.output_dir.join("hosts").display()
        ));
    }
    printer.print_json(&json!({ "cluster": cluster, "hosts": hosts }));
    Ok(ExitStatus::Success)
}

pub async fn run_node_init(arguments: NodeInitArguments, printer: Printer) -> Result<ExitStatus> {
    let directory = HostDirectory::open(&arguments.cluster, arguments.data_dir.as_deref())?;
    let results = directory.initialize_replicas(arguments.replacement).await?;
    for (replica, result) in &results {
        let path = directory.get_data_path(*replica);
        printer.print_text(match result {
            Initialization::Initialized => format!("replica {replica}: initialized {}", path.display()),
            Initialization::Kept => format!("replica {replica}: kept the content of {}", path.display()),
            Initialization::Recovers => format!("replica {replica}: will recover from its peers before it votes"),
        });
    }
    let results = BTreeMap::from_iter(results.iter().map(|(replica, result)| (replica.to_string(), result)));
    printer.print_json(&json!({ "replicas": results }));
    Ok(ExitStatus::Success)
}
