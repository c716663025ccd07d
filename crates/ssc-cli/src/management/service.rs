//! `ssc service`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use ssc_client::{Client, ManagementError, ReplyError};
use ssc_types::{Action, Caller, Command, EndpointName, PublicKey, ServiceDescription, ServiceName};

use super::export::{ExportArguments, ImportArguments, run_export, run_import};
use super::moves::{MoveArguments, move_free_name, run_move};
use super::scan::{ScanArguments, run_scan};
use super::{print_table, report_error};
use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::project::load_module;
use crate::report::Report;
use crate::request::{encode_argument, submit_action};

#[derive(Subcommand)]
pub enum ServiceCommand {
    /// Create a service; unlike `ssc deploy`, never replace the module of an existing one
    Create(CreateArguments),
    /// List the services that the key may manage
    List(ListArguments),
    /// Show the module, state, controllers and size of a service
    Describe(ServiceArguments),
    /// Start no further invocation: calls and timers wait, and updates are rejected
    Pause(ServiceArguments),
    /// End a pause
    Resume(ServiceArguments),
    /// Move a running service to another group, or wait for that move
    Move(MoveArguments),
    /// Delete a service and its state
    Delete(DeleteArguments),
    /// Let a key or a service manage a service
    AddController(ControllerArguments),
    /// Revoke a controller
    RemoveController(ControllerArguments),
    /// Let the key of an `ssc worker` serve the external calls of a service to one endpoint
    AddWorker(WorkerArguments),
    /// Revoke a worker
    RemoveWorker(WorkerArguments),
    /// Print the rows of a storage field as JSON
    Scan(ScanArguments),
    /// Write the module, storage and timers of a running service to a file
    Export(ExportArguments),
    /// Create a service from an export, or resume doing so
    Import(ImportArguments),
    /// Discard an unfinished import
    CancelImport(ServiceArguments),
}

#[derive(Args)]
pub struct ServiceArguments {
    /// The service
    pub name: ServiceName,
    #[command(flatten)]
    pub request: RequestArguments,
}

#[derive(Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// Delete it even if it has queued calls, timers or suspended invocations
    #[arg(long)]
    force: bool,
}

#[derive(Args)]
pub struct CreateArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// The Wasm module, or a crate directory to build
    #[arg(value_name = "MODULE")]
    module: PathBuf,
    /// The parameters of the init method
    #[arg(value_name = "JSON", allow_negative_numbers = true)]
    argument: Option<String>,
    /// A public key or a service that may manage it; may be repeated
    #[arg(long = "controller", value_name = "CONTROLLER", value_parser = parse_controller)]
    controllers: Vec<Caller>,
    /// Create it in this group instead of the one to which its name hashes
    #[arg(long)]
    group: Option<u16>,
}

#[derive(Args)]
pub struct ListArguments {
    /// The start of the names
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
pub struct ControllerArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// A public key or a service
    #[arg(value_parser = parse_controller)]
    controller: Caller,
}

#[derive(Args)]
pub struct WorkerArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// The name that the service passes to `call_external`
    endpoint: EndpointName,
    /// The public key of the worker
    worker: PublicKey,
}

fn parse_controller(text: &str) -> Result<Caller, &'static str> {
    let controller = text.parse().ok().map(Caller::User).or_else(|| text.parse().ok().map(Caller::Service));
    controller.ok_or("expected a public key of 64 hexadecimal digits, or a service name")
}

fn format_controller(controller: &Caller) -> String {
    match controller {
        Caller::Anonymous => "anonymous".into(),
        Caller::User(key) | Caller::Device { account: key, .. } => key.to_string(),
        Caller::Service(name) => name.to_string(),
    }
}

fn get_state(service: &ServiceDescription) -> &'static str {
    if service.is_paused { "paused" } else { "running" }
}

fn list_properties(service: &ServiceDescription) -> [(&'static str, Value); 17] {
    [
        ("name", json!(service.name)),
        ("group", json!(service.group)),
        ("state", json!(get_state(service))),
        ("service_type", json!(service.service_type)),
        ("module", json!(service.module)),
        ("previous_module", json!(service.previous_module)),
        ("controllers", service.controllers.iter().map(format_controller).collect()),
        (
            "workers",
            service.workers.iter().map(|(endpoint, key)| json!({ "endpoint": endpoint, "key": key })).collect(),
        ),
        ("deployed_time_ms", json!(service.deployed_time_ms)),
        ("storage_bytes", json!(service.storage_bytes)),
        ("timer_count", json!(service.timer_count)),
        ("suspended_bytes", json!(service.suspended_bytes)),
        ("queued_call_count", json!(service.queued_call_count)),
        ("refusal_count", json!(service.errors.refusal_count)),
        ("discarded_refusal_count", json!(service.errors.discarded_refusal_count)),
        ("discarded_error_count", json!(service.errors.discarded_error_count)),
        ("failed_timer_count", json!(service.errors.failed_timer_count)),
    ]
}

pub async fn run_service_command(command: ServiceCommand, printer: Printer) -> Result<ExitStatus> {
    let manage = async |ServiceArguments { name, request }, command, verb: &str| {
        let success_text = format!("{verb} {name}");
        submit_action(&request, &name.clone(), Action::Manage { service: name, command }, &success_text, printer).await
    };
    // A removal is sent even without a match, because the description omits grants whose grantor is no owner at present.
    let set_controller = async |ControllerArguments { service, controller }, is_controller: bool, verb: &str| {
        let text = format_controller(&controller);
        let mut verb = format!("{verb} the controller {text} of");
        if !is_controller
            && let Some(description) = fetch_description_for_removal(&service).await?
            && !description.controllers.contains(&controller)
        {
            print_diagnostic(format_args!(
                "{text} is no controller of {}; `ssc service describe` lists them",
                service.name
            ));
            verb = "removed no controller of".into();
        }
        manage(service, Command::SetController { controller, is_controller }, &verb).await
    };
    let set_worker = async |WorkerArguments { service, endpoint, worker: key }, is_worker: bool, verb: &str| {
        let name = &service.name;
        let mut verb = format!("{verb} the worker {key} for the endpoint {endpoint} of");
        if !is_worker
            && let Some(ServiceDescription { workers, .. }) = fetch_description_for_removal(&service).await?
            && !workers.contains(&(endpoint.clone(), key))
        {
            print_diagnostic(format_args!("key {key} is no worker of the endpoint {endpoint} of {name}"));
            for (other_endpoint, _) in workers.iter().filter(|worker| worker.1 == key) {
                print_diagnostic(format_args!("warning: key {key} still serves {other_endpoint} of {name}"));
            }
            verb = "removed no worker of".into();
        }
        manage(service, Command::SetWorker { endpoint, key, is_worker }, &verb).await
    };
    let result = match command {
        ServiceCommand::Create(arguments) => run_create(arguments, printer).await,
        ServiceCommand::Scan(arguments) => run_scan(arguments, printer).await,
        ServiceCommand::List(arguments) => run_list(arguments, printer).await,
        ServiceCommand::Describe(arguments) => run_describe(arguments, printer).await,
        ServiceCommand::Pause(arguments) => manage(arguments, Command::Pause, "paused").await,
        ServiceCommand::Resume(arguments) => manage(arguments, Command::Resume, "resumed").await,
        ServiceCommand::Move(arguments) => run_move(arguments, printer).await,
        ServiceCommand::Delete(arguments) => run_delete(arguments, printer).await,
        ServiceCommand::AddController(arguments) => set_controller(arguments, true, "added").await,
        ServiceCommand::RemoveController(arguments) => set_controller(arguments, false, "removed").await,
        ServiceCommand::AddWorker(arguments) => set_worker(arguments, true, "added").await,
        ServiceCommand::RemoveWorker(arguments) => set_worker(arguments, false, "removed").await,
        ServiceCommand::Export(arguments) => run_export(arguments, printer).await,
        ServiceCommand::Import(arguments) => run_import(arguments, printer).await,
        ServiceCommand::CancelImport(arguments) => {
            manage(arguments, Command::CancelImport, "no import is staged for").await
        }
    };
    report_error(result, printer)
}

async fn run_create(arguments: CreateArguments, printer: Printer) -> Result<ExitStatus> {
    let CreateArguments { service: ServiceArguments { name, request }, module, argument, controllers, group } =
        arguments;
    let (wasm, argument) = (load_module(&module)?, encode_argument(argument.as_deref())?);
    let (client, module) = (request.create_client()?, Client::compute_module_digest(&wasm));
    if let Some(group) = group {
        move_free_name(&client, &request.load_key()?, &name, ssc_types::GroupId(group)).await?;
    }
    let action = Action::Manage { service: name.clone(), command: Command::Create { module, argument, controllers } };
    let key = request.load_key()?;
    let result = client.submit_with_module(&key, &name, wasm.into(), action).await;
    let success_text = format!("created {name} in group {} with module {module}", client.route_service(&name));
    Ok(Report::from_result(result)?
        .with_sender(&client, &key)
        .with_options(&request)
        .print(printer, Some(&success_text)))
}

pub async fn run_delete(arguments: DeleteArguments, printer: Printer) -> Result<ExitStatus> {
    let DeleteArguments { service: ServiceArguments { name, request }, force } = arguments;
    let action = match force {
        true => Action::Manage { service: name.clone(), command: Command::ForceDelete },
        false => Action::Delete(name.clone()),
    };
    submit_action(&request, &name, action, &format!("deleted {name}"), printer).await
}

async fn run_list(ListArguments { prefix, request }: ListArguments, printer: Printer) -> Result<ExitStatus> {
    let client = request.create_client()?;
    let services = client.list_services(&request.load_key()?, &prefix).await?;
    if printer.is_json {
        let objects = services.iter().map(|service| Value::from_iter(list_properties(service)));
        printer.print_json(&json!({ "services": Vec::from_iter(objects) }));
    }
    let rows = services.iter().map(|service| {
        let (name, module) = (service.name.to_string(), hex::encode(&service.module.0[..6]));
        [name, get_state(service).into(), service.service_type.clone(), module, service.storage_bytes.to_string()]
    });
    print_table(printer, ["NAME", "STATE", "TYPE", "MODULE", "BYTES"], rows);
    Ok(ExitStatus::Success)
}

async fn fetch_description(ServiceArguments { name, request }: &ServiceArguments) -> Result<ServiceDescription> {
    Ok(request.create_client()?.describe_service(&request.load_key()?, name.clone()).await?)
}

/// Returns `None` if the group refuses the description. The result is then the outcome of the removal.
async fn fetch_description_for_removal(arguments: &ServiceArguments) -> Result<Option<ServiceDescription>> {
    match fetch_description(arguments).await {
        Err(error) if matches!(error.downcast_ref(), Some(ManagementError::Reply(ReplyError::Rejected(_)))) => {
            print_diagnostic(format_args!("cannot check whether the removal matches: {error}"));
            Ok(None)
        }
        result => result.map(Some),
    }
}

async fn run_describe(arguments: ServiceArguments, printer: Printer) -> Result<ExitStatus> {
    let properties = list_properties(&fetch_description(&arguments).await?);
    for (name, value) in &properties {
        let text = value.as_str().map_or_else(|| value.to_string(), String::from);
        printer.print_text(format_args!("{name:25}{text}"));
    }
    printer.print_json(&Value::from_iter(properties));
    Ok(ExitStatus::Success)
}
