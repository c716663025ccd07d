//! The commands that send one request: `call`, `query`, `deploy`, `delete` and `lookup`; and `sign`, which stores one.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use ssc_client::json::convert_to_cbor;
use ssc_client::{Client, PreparedRequest};
use ssc_types::{Action, Bytes, MAX_MODULE_BYTES, MAX_PAYLOAD_BYTES, MethodCall, MethodName, ServiceName, codec};

use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer};
use crate::reference::Reference;
use crate::report::Report;
use crate::signal::StopSignals;

/// Leaves room for escapes and whitespace in the largest argument.
const MAX_JSON_BYTES: usize = 16 * MAX_PAYLOAD_BYTES;

#[derive(Args)]
pub struct CallArguments {
    /// The service, such as dev/counter
    name: ServiceName,
    /// The method
    method: MethodName,
    /// The parameters as an array, or as an object by name; - reads them from standard input
    #[arg(value_name = "JSON", allow_negative_numbers = true)]
    argument: Option<String>,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
pub struct QueryArguments {
    #[command(flatten)]
    call: CallArguments,
    /// Do not sign the query, even if there is a key
    #[arg(long)]
    anonymous: bool,
}

#[derive(Args)]
pub struct SignArguments {
    #[command(flatten)]
    call: CallArguments,
    /// The file for the encoded request
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Args)]
pub struct DeployArguments {
    /// The service, such as dev/counter
    name: ServiceName,
    /// The Wasm module
    #[arg(value_name = "MODULE.wasm")]
    module: PathBuf,
    /// The parameters of the init method, or of the post_upgrade method if the service exists
    #[arg(value_name = "JSON", allow_negative_numbers = true)]
    argument: Option<String>,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
pub struct DeleteArguments {
    /// The service
    name: ServiceName,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
pub struct LookupArguments {
    /// The reference that an earlier command printed
    reference: Reference,
    #[command(flatten)]
    request: RequestArguments,
}

fn read_bounded(source: impl Read, max_bytes: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.take(max_bytes as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= max_bytes, "it exceeds the limit of {max_bytes} bytes");
    Ok(bytes)
}

fn encode_argument(argument: Option<&str>) -> Result<Bytes> {
    let text = match argument {
        Some("-") => (read_bounded(io::stdin(), MAX_JSON_BYTES).and_then(|bytes| Ok(String::from_utf8(bytes)?)))
            .context("cannot read the argument from standard input")?,
        text => text.unwrap_or("[]").to_owned(),
    };
    Ok(convert_to_cbor(&text).context("invalid JSON argument")?.into())
}

impl CallArguments {
    fn build_call(&self) -> Result<MethodCall> {
        let argument = encode_argument(self.argument.as_deref())?;
        Ok(MethodCall { service: self.name.clone(), method: self.method.clone(), argument })
    }
}

/// Submits a request that changes state. An interruption still reports its reference, because it may run.
async fn submit_request(client: &Client, request: PreparedRequest) -> Result<Report> {
    let reference = Reference::from(&request);
    let mut signals = StopSignals::install()?;
    tokio::select! {
        result = client.submit(request) => Ok(Report::from_result(result)?.with_reference(Some(reference))),
        () = signals.wait_for_signal() => Ok(Report::create_unknown(reference, "interrupted by a signal".into())),
    }
}

pub async fn run_call(arguments: CallArguments, printer: Printer) -> Result<ExitStatus> {
    let call = arguments.build_call()?;
    let client = arguments.request.create_client()?;
    let request = client.prepare_update(&arguments.request.load_key()?, call);
    Ok(submit_request(&client, request).await?.print(printer, None))
}

pub fn run_sign(SignArguments { call: arguments, output }: SignArguments, printer: Printer) -> Result<ExitStatus> {
    let call = arguments.build_call()?;
    let request = arguments.request.create_client()?.prepare_update(&arguments.request.load_key()?, call);
    std::fs::write(&output, codec::encode(request.get_request()))
        .with_context(|| format!("cannot write {}", output.display()))?;
    let reference = Reference::from(&request).to_string();
    printer.print_result(&json!({ "reference": reference }), &reference);
    Ok(ExitStatus::Success)
}

pub async fn run_query(
    QueryArguments { call: arguments, anonymous }: QueryArguments,
    printer: Printer,
) -> Result<ExitStatus> {
    let call = arguments.build_call()?;
    let client = arguments.request.create_client()?;
    let key = if anonymous { None } else { arguments.request.find_key()? };
    Ok(Report::from_result(client.query(key.as_ref(), call).await)?.with_reference(None).print(printer, None))
}

pub async fn run_deploy(arguments: DeployArguments, printer: Printer) -> Result<ExitStatus> {
    let DeployArguments { name, module, argument, request } = arguments;
    let wasm = (File::open(&module).map_err(Into::into).and_then(|file| read_bounded(file, MAX_MODULE_BYTES)))
        .with_context(|| format!("cannot read the module {}", module.display()))?;
    let argument = encode_argument(argument.as_deref())?;
    let client = request.create_client()?;
    let (group, digest) = (client.get_registry().route_service(&name), Client::compute_module_digest(&wasm));
    let success_text = format!("deployed {name} in group {group} with module {digest}");
    let result = client.deploy(&request.load_key()?, name, wasm.into(), argument).await;
    Ok(Report::from_result(result)?.print(printer, Some(&success_text)))
}

pub async fn run_delete(DeleteArguments { name, request }: DeleteArguments, printer: Printer) -> Result<ExitStatus> {
    let client = request.create_client()?;
    let success_text = format!("deleted {name}");
    let group = client.get_registry().route_service(&name);
    let request = client.prepare_request(Some(&request.load_key()?), group, Action::Delete(name));
    Ok(submit_request(&client, request).await?.print(printer, Some(&success_text)))
}

pub async fn run_lookup(
    LookupArguments { reference, request }: LookupArguments,
    printer: Printer,
) -> Result<ExitStatus> {
    let client = request.create_client()?;
    let result = client.lookup(&request.load_key()?, reference.group, reference.request).await;
    Ok(Report::from_lookup(result)?.with_reference(Some(reference)).print(printer, None))
}
