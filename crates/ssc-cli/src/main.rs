//! The `ssc` command. `docs/cli.md` describes its commands, output and exit codes.

mod backup;
mod cluster;
mod dashboard;
mod delegate;
mod demo;
mod demo_app;
mod dev;
#[cfg(test)]
mod documented_commands;
mod drain;
mod fleet;
mod gateway;
mod group_status;
mod growth;
mod health;
mod invocation;
mod key;
mod logs;
mod management;
mod metrics;
mod option_conflicts;
mod output;
mod project;
mod recover;
mod reference;
mod registry;
mod replay;
mod report;
mod request;
mod scrub;
mod signal;
mod status;
mod subscribe;
mod trace;
mod typescript;
mod vendor;
mod voters;
mod worker;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use serde_json::json;

use crate::output::{ExitStatus, Printer, print_error};

#[global_allocator]
static ALLOCATOR: ssc_allocator::Allocator = ssc_allocator::Allocator;

/// A Byzantine fault tolerant platform for stateful Wasm services
#[derive(Parser)]
#[command(name = "ssc", version)]
struct Cli {
    /// Print the result as one JSON object on the last line
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run Beryl on a temporary cluster, kill a leader, and show that nothing is lost
    Demo(demo::DemoArguments),
    /// Create the crate of a service, with tests and a copy of the SDK
    New(project::NewArguments),
    /// Compile the crate of a service to a Wasm module
    Build(project::BuildArguments),
    /// Replace the copy of the SDK in a project with that of this binary
    Vendor(vendor::VendorArguments),
    /// Run a local cluster until SIGINT or SIGTERM, and resume it if its directory exists
    Dev(dev::DevArguments),
    /// Create a service, or replace its module and keep its state
    Deploy(management::deploy::DeployArguments),
    /// Run an update method at most once and print its certified reply
    Call(request::UpdateArguments),
    /// Run a query method and print its certified reply
    Query(request::QueryArguments),
    /// Print the certified events of a service as they are emitted
    Subscribe(subscribe::SubscribeArguments),
    /// Sign an update without a network and write it to a file, for a gateway
    Sign(request::SignArguments),
    /// Delete a service and its state
    Delete(management::service::DeleteArguments),
    /// Create, list, pause, export and otherwise manage services
    #[command(subcommand)]
    Service(management::service::ServiceCommand),
    /// List and pin the stored modules
    #[command(subcommand)]
    Module(management::module::ModuleCommand),
    /// Print the certified outcome of an earlier request, without running it
    Lookup(request::LookupArguments),
    /// Print the latest lines that a service logged, and its failures
    Logs(logs::LogsArguments),
    /// Show the calls that an unfinished request waits for, across groups
    Trace(trace::TraceArguments),
    /// List or abort the suspended invocations of a service
    #[command(subcommand)]
    Invocation(invocation::InvocationCommand),
    /// Show the phase, role and height of every replica, and what is wrong
    Status(status::StatusArguments),
    /// Inspect or repair the streams between groups
    #[command(subcommand)]
    Stream(status::StreamCommand),
    /// Serve a page with the health, the streams and the hottest services of a cluster, until SIGINT or SIGTERM
    Dashboard(dashboard::DashboardArguments),
    /// Create or inspect the key file of a user
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Serve HTTP clients until SIGINT or SIGTERM
    Gateway(gateway::GatewayArguments),
    /// Send the external calls of services to their HTTP servers, until SIGINT or SIGTERM
    Worker(worker::WorkerArguments),
    /// Write bindings for the methods of a module
    #[command(subcommand)]
    Generate(GenerateCommand),
    /// Operate a cluster on several hosts
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Operate the replicas of one host
    #[command(subcommand)]
    Node(NodeCommand),
    /// Create, verify, restore and prune backups of a whole cluster
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Execute the log of a stopped replica again, and name the first block and keys that differ
    Replay(ssc_node::ReplayArguments),
    /// Show or change the registry: namespaces, operator keys, addresses and the protocol version
    #[command(subcommand)]
    Registry(registry::RegistryCommand),
    /// Run a workload, check its answers, and report throughput and latency
    Bench(ssc_bench::BenchArguments),
    /// Check recorded histories for lost, repeated or stale operations
    Check(ssc_bench::CheckArguments),
    /// Run seeded simulations of clusters under faults, and check all promises
    Sim(ssc_sim::SimArguments),
}

#[derive(Subcommand)]
enum GenerateCommand {
    /// Write typed bindings for the TypeScript client
    Typescript(typescript::TypescriptArguments),
}

#[derive(Subcommand)]
enum ClusterCommand {
    /// Place the replicas on the hosts of an inventory, and relay the messages with which the hosts generate their keys
    Init(fleet::ClusterInitArguments),
    /// For benchmarks only: deal all keys on this machine, and write a directory per host
    Deal(fleet::ClusterDealArguments),
    /// Add groups to the running cluster, and move their share of the services to them
    Grow(growth::GrowArguments),
    /// Move all services out of groups, and retire those groups
    Shrink(growth::ShrinkArguments),
    /// Change the number of members of a group, and wait for the handover
    Resize(registry::ResizeArguments),
    /// Propose moves that even out the measured load and disk use of the groups, and run them with --apply or --watch
    Rebalance(growth::RebalanceArguments),
    /// Remove all that was deleted or overwritten from the files of every replica, and wait for that
    Scrub(scrub::ScrubArguments),
    /// Take the groups to the next protocol version, one after the other, while the cluster serves
    Upgrade(registry::UpgradeArguments),
    /// Write the systemd units of each host of an inventory
    Units(fleet::ClusterUnitsArguments),
    /// Say what a group that lost more than f disks can lose, and with --confirm restart it
    Recover(recover::RecoverArguments),
    /// Print the group keys as JSON, for clients that verify the responses of a gateway
    Export(cluster::ClusterArguments),
}

#[derive(Subcommand)]
enum NodeCommand {
    /// Create the key with which this host takes part in `ssc cluster init`, and print its line for the inventory
    Keygen(fleet::NodeKeygenArguments),
    /// Generate the keys of this host and initialize its data directories, once, before its first start
    Init(fleet::NodeInitArguments),
    /// Generate the keys of this host for `ssc cluster grow`, wait for that command, and initialize the new replicas
    Grow(growth::NodeGrowArguments),
    /// Run the replicas of this host, or one of them, until SIGINT or SIGTERM
    Run(ssc_node::NodeArguments),
    /// Hand over the leadership and the requests of the replicas of this host, unless a group would lose its quorum
    Drain(drain::DrainArguments),
    /// On a new machine, create the key of a new member, wait for `ssc node replace` or `ssc cluster resize`, and run the replica
    Join(registry::JoinArguments),
    /// Replace up to f members per group by new ones, and wait for the handover
    Replace(registry::ReplaceArguments),
}

fn main() -> ExitCode {
    let matches = Cli::command().get_matches();
    let cli = option_conflicts::check_conflicts(&matches).and_then(|()| Cli::from_arg_matches(&matches));
    let Cli { json, command } = cli.unwrap_or_else(|error| error.exit());
    // These commands print their own report before they fail, and it must stay the last line.
    let prints_own_report = matches!(command, Command::Bench(_) | Command::Check(_) | Command::Sim(_));
    let printer = Printer { is_json: json };
    ssc_node::raise_descriptor_limit();
    ssc_allocator::extend_purge_delay();
    // After exit code 1, a script may send an update again.
    let lost_output_status = if concerns_update(&command) { ExitStatus::Unknown } else { ExitStatus::Error };
    let mut status = run_as_replica_user(command, printer).unwrap_or_else(|error| {
        let message = format!("{error:#}");
        print_error(&message);
        if !prints_own_report {
            printer.print_json(&json!({ "error": message }));
        }
        ExitStatus::Error
    });
    if let Some(error) = output::get_output_error()
        && status == ExitStatus::Success
    {
        print_error(&format!("the command has run, but cannot write to standard output: {error}"));
        status = lost_output_status;
    }
    ExitCode::from(status as u8)
}

/// Returns whether `command` changes a service or a module, or looks up such a change.
fn concerns_update(command: &Command) -> bool {
    use management::service::ServiceCommand::{Describe, Export, List, Scan};
    match command {
        Command::Call(_) | Command::Deploy(_) | Command::Delete(_) | Command::Lookup(_) => true,
        Command::Service(command) => !matches!(command, Describe(_) | Export(_) | List(_) | Scan(_)),
        Command::Module(command) => !matches!(command, management::module::ModuleCommand::List(_)),
        Command::Invocation(command) => matches!(command, invocation::InvocationCommand::Abort(_)),
        _ => false,
    }
}

/// Runs each command that writes the keys or the data of replicas as the owner of those files.
fn run_as_replica_user(command: Command, printer: Printer) -> Result<ExitStatus> {
    use ssc_node::become_replica_user;
    let become_host_user = |cluster, host: &ssc_node::HostArguments| {
        become_replica_user(cluster, host.key_file.as_deref(), host.data_dir.as_deref())
    };
    let become_local_user = |directory: &std::path::Path| match directory.join("keys").exists() {
        true => become_replica_user(&directory.join("cluster.toml"), None, None),
        false => Ok(None),
    };
    let user = match &command {
        Command::Node(NodeCommand::Run(node) | NodeCommand::Join(registry::JoinArguments { node, .. })) => {
            become_host_user(&node.cluster, &node.host)
        }
        Command::Node(NodeCommand::Keygen(arguments)) => become_replica_user(&arguments.cluster, None, None),
        Command::Node(NodeCommand::Init(fleet::NodeInitArguments { cluster, data_dir, .. })) => {
            become_replica_user(cluster, None, data_dir.as_deref())
        }
        Command::Node(NodeCommand::Grow(growth::NodeGrowArguments { cluster, data_dir, .. })) => {
            become_replica_user(cluster, None, Some(data_dir))
        }
        Command::Backup(backup::BackupCommand::Restore(arguments)) if let Some(cluster) = &arguments.cluster => {
            become_replica_user(cluster, None, arguments.data_dir.as_deref())
        }
        Command::Dev(arguments) => become_local_user(&arguments.data_dir),
        Command::Cluster(ClusterCommand::Grow(arguments)) if let Some(directory) = arguments.find_local_directory() => {
            become_local_user(directory)
        }
        _ => Ok(None),
    }?;
    run_command(command, printer).map_err(|error| match user {
        Some(user) => error.context(format!("as user {user}, who owns the files of the replicas")),
        None => error,
    })
}

fn run_command(command: Command, printer: Printer) -> Result<ExitStatus> {
    ssc_node::disable_core_dumps().context("cannot disable core dumps")?;
    match command {
        Command::Demo(arguments) => block_on(demo::run_demo(arguments, printer)),
        Command::New(arguments) => project::run_new(arguments, printer),
        Command::Build(arguments) => project::run_build(arguments, printer),
        Command::Vendor(arguments) => vendor::run_vendor(arguments, printer),
        Command::Dev(arguments) => block_on(dev::run_dev(arguments, printer)),
        Command::Deploy(arguments) => block_on(management::deploy::run_deploy(arguments, printer)),
        Command::Call(arguments) => block_on(request::run_call(arguments, printer)),
        Command::Query(arguments) => block_on(request::run_query(arguments, printer)),
        Command::Subscribe(arguments) => block_on(subscribe::run_subscribe(arguments, printer)),
        Command::Sign(arguments) => request::run_sign(arguments, printer),
        Command::Delete(arguments) => block_on(management::service::run_delete(arguments, printer)),
        Command::Service(command) => block_on(management::service::run_service_command(command, printer)),
        Command::Module(command) => block_on(management::module::run_module_command(command, printer)),
        Command::Lookup(arguments) => block_on(request::run_lookup(arguments, printer)),
        Command::Logs(arguments) => block_on(logs::run_logs(arguments, printer)),
        Command::Trace(arguments) => block_on(trace::run_trace(arguments, printer)),
        Command::Invocation(command) => block_on(invocation::run_invocation_command(command, printer)),
        Command::Status(arguments) => block_on(status::run_status(arguments, printer)),
        Command::Stream(command) => block_on(status::run_stream_command(command, printer)),
        Command::Dashboard(arguments) => block_on(dashboard::run_dashboard(arguments, printer)),
        Command::Key(command) => key::run_key_command(command, printer),
        Command::Generate(GenerateCommand::Typescript(arguments)) => typescript::run_generate(arguments, printer),
        Command::Gateway(arguments) => gateway::run_gateway(arguments, printer),
        Command::Worker(arguments) => block_on(worker::run_worker(arguments, printer)),
        Command::Cluster(ClusterCommand::Export(arguments)) => gateway::run_cluster_export(arguments),
        Command::Cluster(ClusterCommand::Init(arguments)) => block_on(fleet::run_cluster_init(arguments, printer)),
        Command::Cluster(ClusterCommand::Deal(arguments)) => block_on(fleet::run_cluster_deal(arguments, printer)),
        Command::Cluster(ClusterCommand::Upgrade(arguments)) => block_on(registry::run_upgrade(arguments, printer)),
        Command::Cluster(ClusterCommand::Units(arguments)) => fleet::run_cluster_units(arguments, printer),
        Command::Cluster(ClusterCommand::Recover(arguments)) => block_on(recover::run_recover(arguments, printer)),
        Command::Cluster(ClusterCommand::Grow(arguments)) => block_on(growth::run_grow(arguments, printer)),
        Command::Cluster(ClusterCommand::Shrink(arguments)) => block_on(growth::run_shrink(arguments, printer)),
        Command::Cluster(ClusterCommand::Resize(arguments)) => {
            block_on(registry::run_cluster_resize(arguments, printer))
        }
        Command::Cluster(ClusterCommand::Scrub(arguments)) => block_on(scrub::run_scrub(arguments, printer)),
        Command::Cluster(ClusterCommand::Rebalance(arguments)) => block_on(growth::run_rebalance(arguments, printer)),
        Command::Node(NodeCommand::Grow(arguments)) => block_on(growth::run_node_grow(arguments, printer)),
        Command::Node(NodeCommand::Drain(arguments)) => block_on(drain::run_drain(arguments, printer)),
        Command::Node(NodeCommand::Keygen(arguments)) => fleet::run_node_keygen(arguments, printer),
        Command::Node(NodeCommand::Init(arguments)) => block_on(fleet::run_node_init(arguments, printer)),
        Command::Node(NodeCommand::Run(arguments)) => run_node(arguments, printer),
        Command::Node(NodeCommand::Join(arguments)) => {
            run_node(block_on(registry::run_node_join(arguments, printer))?, printer)
        }
        Command::Backup(command) => backup::run_backup_command(command, printer),
        Command::Replay(arguments) => replay::run_replay(arguments, printer),
        Command::Node(NodeCommand::Replace(arguments)) => block_on(registry::run_node_replace(arguments, printer)),
        Command::Registry(command) => block_on(registry::run_registry_command(command, printer)),
        Command::Bench(arguments) => ssc_bench::run_bench(arguments).map(|()| ExitStatus::Success),
        Command::Check(arguments) => ssc_bench::run_check(arguments).map(|()| ExitStatus::Success),
        Command::Sim(arguments) => ssc_sim::run_sim(arguments).map(|()| ExitStatus::Success),
    }
}

fn run_node(arguments: ssc_node::NodeArguments, printer: Printer) -> Result<ExitStatus> {
    let replica = arguments.host.replica.map(|replica| replica.to_string());
    match ssc_cluster::run_node(arguments) {
        Err(ssc_node::NodeError::LogSetting(cause)) => anyhow::bail!("invalid {cause}"),
        // The node has logged the error as JSON.
        Err(_) if ssc_node::is_log_format_json() => return Ok(ExitStatus::Error),
        result => result?,
    }
    printer.print_json(&json!({ "replica": replica, "event": "stopped" }));
    Ok(ExitStatus::Success)
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("cannot start the asynchronous runtime")?.block_on(command)
}
