//! `ssc deploy`: one service, or a rollout to all services under a prefix.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Args;
use serde_json::json;
use ssc_client::{Client, Rollout, RolloutDirection, RolloutReport};
use ssc_types::{Action, Bytes, Command, Digest, MAX_DRAIN_TIMEOUT_MS, ServiceName, Upgrade};

use super::{get_exit_status, report_error};
use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::project::load_module;
use crate::report::Report;
use crate::request::encode_argument;
use crate::typescript::description::read_interface;

const MAX_PRINTED_FAILURE_COUNT: usize = 10;

#[derive(Args)]
pub struct DeployArguments {
    /// The service, such as dev/counter; with --prefix, the start of the names
    name: String,
    /// The Wasm module, or a crate directory to build; with --undo, also the digest of a module
    #[arg(value_name = "MODULE")]
    module: PathBuf,
    /// The parameters of the init method, or of the post_upgrade method if the service exists
    #[arg(value_name = "JSON", allow_negative_numbers = true)]
    argument: Option<String>,
    /// Upgrade every existing service whose name starts with NAME. Run it again to resume
    #[arg(long)]
    prefix: bool,
    /// Upgrade only this share of them. A larger share includes every smaller one
    #[arg(long, value_name = "PERCENT", requires = "prefix", conflicts_with = "undo", value_parser = parse_percent)]
    canary: Option<f64>,
    /// Upgrade only those that run this module
    #[arg(long, value_name = "DIGEST", requires = "prefix", conflicts_with = "undo")]
    from: Option<Digest>,
    /// Return the services that run MODULE to the module that each ran before
    #[arg(long)]
    undo: bool,
    /// Let a module without declared types use this storage field unchecked, or confirm the sample of this path in a refusal; may be repeated
    #[arg(long = "unchecked-field", value_name = "FIELD")]
    unchecked_fields: Vec<String>,
    /// Deploy even if that hides stored data or ignores the argument, or if MODULE is another service's
    #[arg(long)]
    force: bool,
    /// Upgrade even if that removes a method, or changes it incompatibly for its callers
    #[arg(long)]
    break_interface: bool,
    /// How long async methods may wait for the suspended invocations that cannot run beside MODULE [default: 2000]
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u64).range(..=MAX_DRAIN_TIMEOUT_MS))]
    drain_timeout_ms: Option<u64>,
    #[command(flatten)]
    request: RequestArguments,
}

fn parse_percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.trim_end_matches('%').parse().ok();
    percent.filter(|percent| *percent > 0.0 && *percent <= 100.0).ok_or("expected a number above 0 and up to 100")
}

impl DeployArguments {
    fn load_undone_digest(&self) -> Result<Digest> {
        match self.module.to_str().and_then(|text| text.parse().ok()) {
            Some(digest) => Ok(digest),
            None => Ok(Client::compute_module_digest(&load_module(&self.module)?)),
        }
    }

    fn build_upgrade(&self, module: Digest, argument: Bytes, expected_module: Option<Digest>) -> Command {
        let upgrade = Upgrade {
            module,
            argument,
            expected_module,
            unchecked_fields: self.unchecked_fields.clone(),
            breaks_interface: self.break_interface,
            drain_timeout_ms: self.drain_timeout_ms,
        };
        if self.undo { Command::Undo { upgrade, is_forced: self.force } } else { upgrade.into_command(self.force) }
    }
}

pub async fn run_deploy(mut arguments: DeployArguments, printer: Printer) -> Result<ExitStatus> {
    arguments.request.extend_timeout(arguments.drain_timeout_ms.unwrap_or(0).div_ceil(1000) as u32);
    let result = match arguments.prefix {
        true => deploy_prefix(arguments, printer).await,
        false => deploy_service(arguments, printer).await,
    };
    report_error(result, printer)
}

async fn deploy_service(arguments: DeployArguments, printer: Printer) -> Result<ExitStatus> {
    let service: ServiceName = arguments.name.parse()?;
    let argument = encode_argument(arguments.argument.as_deref())?;
    let wasm = if arguments.undo { Bytes::new() } else { load_module(&arguments.module)?.into() };
    let (client, key) = (arguments.request.create_client()?, arguments.request.load_key()?);
    let mut module = Client::compute_module_digest(&wasm);
    let result = if arguments.undo {
        let (undone, description) =
            (arguments.load_undone_digest()?, client.describe_service(&key, service.clone()).await?);
        ensure!(
            description.module == undone,
            "{service} runs module {}, not {undone}; with --undo, MODULE is the module to withdraw",
            description.module
        );
        let Some(previous_module) = description.previous_module else {
            bail!("{service} has no previous module; deploy the intended one")
        };
        module = previous_module;
        client.manage_service(&key, service.clone(), arguments.build_upgrade(module, argument, Some(undone))).await
    } else if arguments.build_upgrade(module, argument.clone(), None)
        == Command::Upgrade(Upgrade::new(module, argument.clone()))
    {
        client.deploy(&key, service.clone(), wasm, argument).await
    } else {
        let action =
            Action::Manage { service: service.clone(), command: arguments.build_upgrade(module, argument, None) };
        client.submit_with_module(&key, &service, wasm, action).await
    };
    let group = client.route_service(&service);
    let success_text = format!("deployed {service} in group {group} with module {module}");
    let report = Report::from_result(result)?.with_sender(&client, &key).with_options(&arguments.request);
    Ok(report.print(printer, Some(&success_text)))
}

async fn deploy_prefix(arguments: DeployArguments, printer: Printer) -> Result<ExitStatus> {
    ensure!(arguments.name.contains('/'), "the prefix {:?} lacks a namespace and a slash", arguments.name);
    let argument = encode_argument(arguments.argument.as_deref())?;
    let (module, direction) = if arguments.undo {
        arguments.load_undone_digest().map(|module| (module, RolloutDirection::Undo(module)))?
    } else {
        let (wasm, percent) = (Bytes::from(load_module(&arguments.module)?), arguments.canary.unwrap_or(100.0));
        let service_type = read_interface(&wasm).ok().flatten().map(|interface| interface.service);
        (
            Client::compute_module_digest(&wasm),
            RolloutDirection::Upgrade { wasm, percent, service_type, from_module: arguments.from },
        )
    };
    let DeployArguments {
        name: prefix, unchecked_fields, request, undo, force, break_interface, drain_timeout_ms, ..
    } = arguments;
    let rollout =
        Rollout { prefix, direction, argument, unchecked_fields, breaks_interface: break_interface, drain_timeout_ms };
    let (client, key) = (request.create_client()?, request.load_key()?);
    let RolloutReport { service_count, changed_count, skipped_count, failures } =
        if force { client.force_rollout(&key, &rollout).await? } else { client.run_rollout(&key, &rollout).await? };
    let change = if undo {
        format!("returned {changed_count} of {service_count} services from")
    } else {
        format!("upgraded {changed_count} of {service_count} services to")
    };
    let failure_list =
        failures.iter().map(|(service, error)| json!({ "service": service, "error": error.to_string() }));
    let report = json!({
        "module": module,
        "service_count": service_count,
        "changed_count": changed_count,
        "skipped_count": skipped_count,
        "failures": Vec::from_iter(failure_list),
    });
    printer.print_result(&report, format_args!("{change} module {module}"));
    let statuses = failures.iter().map(|(_, error)| get_exit_status(error));
    let Some(status) = statuses.max_by_key(|status| *status as u8) else { return Ok(ExitStatus::Success) };
    for (service, error) in failures.iter().take(MAX_PRINTED_FAILURE_COUNT) {
        print_diagnostic(format_args!("error: {service}: {error}"));
    }
    let failure_count = failures.len();
    print_diagnostic(format_args!(
        "{failure_count} failed and {skipped_count} were not tried; the same command resumes"
    ));
    Ok(status)
}
