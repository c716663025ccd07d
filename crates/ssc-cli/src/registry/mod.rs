//! `ssc registry`: reading the registry, and the changes that operators make to it.

mod limits;
mod membership;
mod namespace;
mod proposal;
mod session;
mod stream_repair;
mod submission;
mod upgrade;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use serde_json::json;
use ssc_client::save_registry;
use ssc_node::parse_replica_id;
use ssc_types::{GroupId, Operators, PublicKey, Registry, RegistryChange, ReplicaId};

pub use self::membership::{
    JoinArguments, ReplaceArguments, ResizeArguments, find_group, run_cluster_resize, run_node_join, run_node_replace,
};
use self::proposal::{describe_update, load_proposal, save_proposal, sign_update};
pub use self::session::Session;
pub use self::stream_repair::{RepairArguments, run_stream_repair};
use self::submission::SubmitOptions;
pub use self::submission::UpdateOptions;
pub use self::upgrade::{UpgradeArguments, run_upgrade};
use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer};

#[derive(Subcommand)]
pub enum RegistryCommand {
    /// Print the current registry, and the version that each group has applied
    Show(ClusterArguments),
    /// Write the current registry as a cluster file for clients
    Export {
        /// The file to write
        file: PathBuf,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Set the keys that may deploy in a namespace
    SetNamespace(namespace::NamespaceArguments),
    /// Set the keys that sign the following updates
    SetOperators {
        /// All public keys
        #[arg(required = true)]
        keys: Vec<PublicKey>,
        /// The number of signatures that an update needs [default: more than two thirds of the keys]
        #[arg(long, value_name = "N")]
        threshold: Option<u8>,
        #[command(flatten)]
        options: UpdateOptions,
    },
    /// Set the keys that may read the details of replicas
    SetMonitors {
        /// All public keys
        keys: Vec<PublicKey>,
        #[command(flatten)]
        options: UpdateOptions,
    },
    /// Set the keys that may read all data of all services, for `ssc backup create`
    SetBackupKeys {
        /// All public keys
        keys: Vec<PublicKey>,
        #[command(flatten)]
        options: UpdateOptions,
    },
    /// Print the current limits, and how each can change
    Limits(ClusterArguments),
    /// Change limits of the running cluster
    SetLimits {
        /// The new values, such as service_storage_bytes=100GiB or max_wait_ms=7200000
        #[arg(required = true, value_name = "NAME=VALUE", value_parser = limits::parse_assignment)]
        assignments: Vec<(String, u64)>,
        #[command(flatten)]
        options: UpdateOptions,
    },
    /// Set the address of a replica, which keeps its keys
    SetAddress {
        /// The replica
        #[arg(value_name = "GROUP.MEMBER", value_parser = parse_replica_id)]
        replica: ReplicaId,
        /// Its new address
        #[arg(value_name = "HOST:PORT")]
        address: String,
        #[command(flatten)]
        options: UpdateOptions,
    },
    /// Let the members of a group generate a new group key, and wait for the handover
    RotateKey {
        /// The group
        group: u16,
        #[command(flatten)]
        excusal: membership::ExcusalArguments,
        #[command(flatten)]
        options: UpdateOptions,
    },
    /// Withdraw a replacement of members whose handover has not happened
    CancelReplacement {
        /// The group
        group: u16,
        #[command(flatten)]
        options: UpdateOptions,
    },
    /// Print a proposal and add signatures to it; this needs no network
    Sign {
        /// The file that --propose wrote
        file: PathBuf,
        /// The key file of an operator; repeatable. Without it, the proposal is only printed
        #[arg(long, value_name = "FILE")]
        operator_key: Vec<PathBuf>,
    },
    /// Submit a proposal that has enough signatures, and wait until it takes effect
    Submit {
        /// The proposal
        file: PathBuf,
        /// The key file of an operator, for the check of grants, and with which a replica at its client limit accepts the connection
        #[arg(long, value_name = "FILE")]
        operator_key: Option<PathBuf>,
        #[command(flatten)]
        grants: namespace::GrantOptions,
        #[command(flatten)]
        options: SubmitOptions,
    },
}

pub async fn run_registry_command(command: RegistryCommand, printer: Printer) -> Result<ExitStatus> {
    match command {
        RegistryCommand::Show(cluster) => show_registry(&cluster, printer).await,
        RegistryCommand::Export { file, cluster } => {
            ensure!(
                !file.exists(),
                "{} exists; replicas need the original cluster file, so none is replaced",
                file.display()
            );
            let registry = Session::connect(&cluster).await?.get_registry();
            save_registry(&file, &registry)?;
            let text = format!("wrote version {} to {}", registry.version, file.display());
            printer.print_result(&json!({ "version": registry.version }), text);
            Ok(ExitStatus::Success)
        }
        RegistryCommand::SetNamespace(arguments) => namespace::set_namespace(arguments, printer).await,
        RegistryCommand::SetOperators { keys, threshold, options } => {
            let mut operators = Operators::new(keys);
            operators.threshold = threshold.unwrap_or(operators.threshold);
            let build_changes = |registry: &Registry| {
                Ok(Vec::from_iter((registry.operators != operators).then_some(RegistryChange::SetOperators(operators))))
            };
            options.run_update(printer, build_changes).await
        }
        RegistryCommand::SetMonitors { keys, options } => {
            let build_changes = |registry: &Registry| {
                Ok(Vec::from_iter((registry.monitors != keys).then_some(RegistryChange::SetMonitors { keys })))
            };
            options.run_update(printer, build_changes).await
        }
        RegistryCommand::SetBackupKeys { keys, options } => {
            let build_changes = |registry: &Registry| {
                Ok(Vec::from_iter((registry.backup_keys != keys).then_some(RegistryChange::SetBackupKeys { keys })))
            };
            options.run_update(printer, build_changes).await
        }
        RegistryCommand::Limits(cluster) => limits::show_limits(&cluster, printer).await,
        RegistryCommand::SetLimits { assignments, options } => {
            options.run_update(printer, |registry| limits::build_changes(&registry.limits, assignments)).await
        }
        RegistryCommand::SetAddress { replica, address, options } => {
            let build_changes = |registry: &Registry| {
                let member =
                    registry.get_member(replica).with_context(|| format!("the cluster has no replica {replica}"))?;
                let (group, epoch, key) = (replica.group, registry.get_scope(replica.group).epoch, member.key);
                let is_change = member.address != address;
                Ok(Vec::from_iter(is_change.then_some(RegistryChange::SetAddress { group, epoch, key, address })))
            };
            options.run_update(printer, build_changes).await
        }
        RegistryCommand::RotateKey { group, excusal, options } => {
            membership::rotate_key(GroupId(group), excusal, options, printer).await
        }
        RegistryCommand::CancelReplacement { group, options } => {
            options.run_cancellation(GroupId(group), printer).await
        }
        RegistryCommand::Sign { file, operator_key } => {
            let mut signed = load_proposal(&file)?;
            describe_update(&signed.update).iter().for_each(|line| printer.print_text(line));
            if !operator_key.is_empty() {
                sign_update(&mut signed, &operator_key)?;
                save_proposal(&file, &signed)?;
            }
            let signers = Vec::from_iter(signed.signatures.keys());
            signers.iter().for_each(|key| printer.print_text(format_args!("signed by {key}")));
            printer.print_json(&json!({ "update": signed.update, "signers": signers }));
            Ok(ExitStatus::Success)
        }
        RegistryCommand::Submit { file, operator_key, grants, options } => {
            options.submit_proposal(load_proposal(&file)?, operator_key, &grants, printer).await
        }
    }
}

async fn show_registry(cluster: &ClusterArguments, printer: Printer) -> Result<ExitStatus> {
    let session = Session::connect(cluster).await?;
    let registry = session.get_registry();
    let applied_versions = Vec::from_iter(registry.iter_groups().map(|(id, _)| session.find_applied_version(id)));
    printer.print_json(&json!({ "registry": registry, "applied_versions": applied_versions }));
    let (Registry { cluster, version, operators, .. }, protocol_version) =
        (&*registry, registry.get_protocol_version());
    printer.print_text(format_args!("cluster {cluster}: version {version}, protocol version {protocol_version}"));
    for key in &operators.keys {
        printer.print_text(format_args!("operator {key} ({} of {})", operators.threshold, operators.keys.len()));
    }
    registry.backup_keys.iter().for_each(|key| printer.print_text(format_args!("backup key {key}")));
    registry.monitors.iter().for_each(|key| printer.print_text(format_args!("monitor {key}")));
    for (namespace, keys) in &registry.namespaces {
        keys.iter().for_each(|key| printer.print_text(format_args!("namespace {namespace} {key}")));
    }
    for ((id, group), version) in registry.iter_groups().zip(applied_versions) {
        if group.is_retired() {
            printer.print_text(format_args!("group {id}: retired, routed by group {}", registry.resolve_group(id)));
            continue;
        }
        let version = version.map_or("unknown".into(), |version| version.to_string());
        let suffix = if group.next_members.is_some() { ", handover pending" } else { "" };
        let closure = if group.is_closed() { ", closed" } else { "" };
        let suffix = format!("{closure}, protocol version {}{suffix}", registry.get_group_version(id))
            + &group.next_release.as_ref().map_or(String::new(), |release| format!(" to {release}"));
        printer.print_text(format_args!("group {id}: epoch {}, applied version {version}{suffix}", group.epoch));
        for (member, peer) in group.iter_peers() {
            let replica = ReplicaId { group: id, member }.strip_offset();
            let excusal = if group.excused_members.contains(&member) { " (excused)" } else { "" };
            let suffix = if replica.member == member { excusal } else { " (joining)" };
            printer.print_text(format_args!("  {replica} {} {}{suffix}", peer.key, peer.address));
        }
    }
    Ok(ExitStatus::Success)
}
