//! `ssc cluster grow`. Each step finds out from the cluster whether it is done, so the command can be repeated.

mod host;
mod rebalance;
mod shrink;
mod slot_moves;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use ssc_balancer::{fetch_slot_hosts, plan_shares};
use ssc_client::{Client, ClientSettings};
use ssc_cluster::{AddedGroups, ClusterPlan, Inventory, StagedKeys};
use ssc_types::{GroupId, MAX_GROUP_COUNT, Registry, ReplicaPhase, Slot};

pub use self::host::{NodeGrowArguments, run_node_grow};
pub use self::rebalance::{RebalanceArguments, run_rebalance};
pub use self::shrink::{ShrinkArguments, run_shrink};
use self::slot_moves::{RateArguments, complete_slot_moves, wait_for_unfinished_moves};
use crate::cluster::ClusterArguments;
use crate::fleet::print_hosts;
use crate::group_status::fetch_group_statuses;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::registry::UpdateOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
#[command(mut_arg("dry_run", |argument| argument.group("mode").help("Print the placement and change nothing")))]
pub struct GrowArguments {
    /// All hosts, old and new, and the number of groups afterwards
    #[arg(value_name = "INVENTORY.toml", required_unless_present = "groups")]
    inventory: Option<PathBuf>,
    /// The address at which `ssc node grow` reaches this command, such as 0.0.0.0:7399
    #[arg(long, value_name = "HOST:PORT", group = "mode")]
    listen: Option<String>,
    /// For benchmarks only: deal the new keys into this directory, without contacting the cluster, and exit
    #[arg(long, value_name = "DIRECTORY", group = "mode")]
    deal: Option<PathBuf>,
    /// Add the groups that --deal wrote to this directory
    #[arg(long, value_name = "DIRECTORY", group = "mode")]
    dealt: Option<PathBuf>,
    /// Grow a cluster of `ssc dev` to this number of groups
    #[arg(long, value_name = "N", group = "mode", conflicts_with_all = ["inventory", "propose"])]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_GROUP_COUNT as i64))]
    groups: Option<u16>,
    #[command(flatten)]
    rate: RateArguments,
    #[command(flatten)]
    update: UpdateOptions,
}

impl GrowArguments {
    /// Returns the directory of the cluster of `ssc dev` that the command grows.
    pub fn find_local_directory(&self) -> Option<&std::path::Path> {
        self.groups.and(self.update.submit.cluster.get_path().parent())
    }
}

/// Returns a client whose history starts at the creation of the cluster, as that of the hosts does.
fn create_client(cluster: &ClusterArguments, admin_key: Option<ssc_client::SigningKey>) -> Result<Client> {
    let client = cluster.create_client(ClientSettings { admin_key, ..Default::default() })?;
    ensure!(
        client.get_registry().is_genesis(),
        "{} is an exported registry; use the cluster file with which the cluster was created",
        cluster.get_path().display()
    );
    Ok(client)
}

pub async fn run_grow(arguments: GrowArguments, printer: Printer) -> Result<ExitStatus> {
    let GrowArguments { inventory, listen, deal, dealt, groups, rate, update } = arguments;
    let dry_run = update.dry_run;
    let (cluster_path, client) =
        (update.submit.cluster.get_path().to_owned(), create_client(&update.submit.cluster, update.find_admin_key())?);
    let inventory = inventory.map(|path| Inventory::load_file(&path)).transpose()?;
    let group_count = inventory.as_ref().map_or(groups.unwrap_or(0).into(), |inventory| inventory.groups);
    let registry = if deal.is_some() { client.get_current_registry() } else { client.fetch_registry().await };
    let old_count = registry.groups.len();
    ensure!(
        group_count >= old_count,
        "the cluster has {old_count} groups, including retired ones, and cannot grow to {group_count}; a growth to {old_count} \
         finishes any earlier one, and `ssc cluster shrink` removes groups"
    );
    if let Some(inventory) = inventory.as_ref().filter(|_| group_count > old_count || dry_run || deal.is_some()) {
        let hosts = print_hosts(inventory, inventory.place_added_replicas(&registry)?, printer);
        if let Some(path) = &deal {
            AddedGroups::deal_to_hosts(path, inventory, &cluster_path, &registry)?;
            printer.print_text(format_args!(
                "merge each directory under {} into that of its host, and run `ssc node grow` there",
                path.join("hosts").display()
            ));
        }
        if dry_run || deal.is_some() {
            printer.print_json(&json!({ "hosts": hosts }));
            return Ok(ExitStatus::Success);
        }
    }

    let (key, timeout) = (update.load_first_key()?, Duration::from_secs(update.submit.timeout_s.into()));
    let mut _port_reservation = None;
    if group_count > old_count {
        let transcript_path = cluster_path.with_added_extension("growth");
        let added = match (&inventory, listen, dealt) {
            (None, ..) => {
                ensure_local_cluster(&update.submit.cluster, &registry)?;
                let (added, reservation) = AddedGroups::deal_locally(&cluster_path, &registry, group_count)?;
                _port_reservation = Some(reservation);
                added
            }
            (Some(inventory), Some(address), _) => {
                let plan = ClusterPlan::for_growth(inventory, &client.get_history())?;
                AddedGroups::coordinate_generation(plan, &transcript_path, &address, print_diagnostic).await?
            }
            (_, _, Some(path)) => AddedGroups::load_deal(&path, &registry, group_count)?,
            _ => bail!("the new groups need keys; set --listen to the address at which their hosts reach this command"),
        };
        let status = update.run_update(printer, |_| Ok(added.into_changes())).await?;
        if status != ExitStatus::Success || key.is_none() {
            return Ok(status);
        }
        let _ = std::fs::remove_dir_all(transcript_path);
    } else if let status @ ExitStatus::Unknown = update.run_update(printer, |_| Ok(Vec::new())).await? {
        return Ok(status);
    }
    client.merge_history(&ssc_client::load_history(&cluster_path)?.1);
    let (key, registry) = (key.context("moves need --operator-key")?, client.fetch_registry().await);
    if inventory.is_none() {
        StagedKeys::new(&cluster_path).install_replicas(&client, &cluster_path.with_file_name("data")).await?;
    }

    // An earlier growth may have been interrupted, so all added groups count.
    let first_group = GroupId(registry.route_slot(Slot::MAX).0 + 1);
    let open_groups = registry.list_open_groups();
    for &group in open_groups.iter().filter(|group| **group >= first_group) {
        wait_for_quorum(&client, group, timeout).await?;
    }
    wait_for_unfinished_moves(&client, &key).await?;
    let moves = plan_shares(&fetch_slot_hosts(&client, &key).await?, first_group, &open_groups);
    let totals = complete_slot_moves(&client, &key, &moves, &rate).await?;
    let group_count = registry.iter_active_groups().count();
    printer.print_result(
        &json!({ "group_count": group_count, "moved": totals }),
        format_args!("the cluster has {group_count} groups; moved {totals}"),
    );
    Ok(ExitStatus::Success)
}

/// Dealt keys and loopback addresses must not enter a cluster on several hosts.
fn ensure_local_cluster(cluster: &ClusterArguments, registry: &Registry) -> Result<()> {
    let directory = cluster.get_path().with_file_name("");
    let has_key = |id| ssc_node::build_key_path(&directory, id).exists();
    match registry.iter_replicas().find(|(id, member)| !member.address.starts_with("127.0.0.1:") || !has_key(*id)) {
        Some((id, _)) => {
            bail!("--groups needs a cluster of `ssc dev`, but replica {id} is not in this directory; use an inventory")
        }
        None => Ok(()),
    }
}

async fn wait_for_quorum(client: &Client, group: GroupId, timeout: Duration) -> Result<()> {
    let (deadline, mut has_reported) = (Instant::now() + timeout, false);
    loop {
        let statuses = fetch_group_statuses(client, group).await;
        let serving_count = statuses.values().flatten().filter(|status| status.phase == ReplicaPhase::Serving).count();
        if serving_count >= client.get_current_registry().groups[group.to_index()].get_quorum_size() {
            return Ok(());
        }
        let remedy = "run `ssc node grow` and `ssc node run` on its hosts";
        ensure!(
            Instant::now() < deadline,
            "group {group} has no quorum after {timeout:?}; {remedy}, and repeat this command"
        );
        if !std::mem::replace(&mut has_reported, true) {
            print_diagnostic(format_args!("waiting until group {group} serves"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
