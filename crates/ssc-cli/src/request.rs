//! The commands that send one request: `call`, `query` and `lookup`; and `sign`, which stores one.

use std::cell::RefCell;
use std::io::{self, IsTerminal, Read};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use ssc_client::json::convert_to_cbor;
use ssc_client::{CertifiedOutcome, ClientError, PreparedRequest};
use ssc_types::{
    Action, Bytes, IdempotencyKey, MAX_PAYLOAD_BYTES, MethodCall, MethodName, RequestId, RequestOutcome, ServiceName,
    codec,
};

use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::reference::{Reference, get_id_prefix};
use crate::report::Report;
use crate::signal::StopSignals;

/// Leaves room for escapes and whitespace in the largest argument.
const MAX_JSON_BYTES: usize = 16 * MAX_PAYLOAD_BYTES;
/// How long a request runs before a terminal gets its ID.
const SLOW_REQUEST_DURATION: Duration = Duration::from_secs(2);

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
pub struct UpdateArguments {
    #[command(flatten)]
    call: CallArguments,
    /// For 24 hours, another update of the account to the service with this key gets the outcome of this one
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<IdempotencyKey>,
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
    update: UpdateArguments,
    /// The file for the encoded request
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The group of a service that has moved
    #[arg(long)]
    group: Option<u16>,
}

#[derive(Args)]
pub struct LookupArguments {
    /// The reference that an earlier command printed
    reference: Reference,
    #[command(flatten)]
    request: RequestArguments,
}

pub fn read_bounded(source: impl Read, max_bytes: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.take(max_bytes as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= max_bytes, "it exceeds the limit of {max_bytes} bytes");
    Ok(bytes)
}

pub fn encode_argument(argument: Option<&str>) -> Result<Bytes> {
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

fn identify_request(request: &PreparedRequest) -> (Reference, RequestId) {
    (request.into(), request.get_id())
}

/// `operation` appends to `requests`. The report names the request of its error, or else the newest, also after an interruption.
async fn report_operation(
    requests: &RefCell<Vec<(Reference, RequestId)>>,
    operation: impl Future<Output = Result<CertifiedOutcome, ClientError>>,
) -> Result<Report> {
    let get_request = || requests.borrow().last().copied().context("interrupted before a request was sent");
    let mut signals = StopSignals::install()?;
    let wait_for_signal = async {
        if tokio::time::timeout(SLOW_REQUEST_DURATION, signals.wait_for_signal()).await.is_err() {
            if let Some((_, id)) = get_request().ok().filter(|_| io::stderr().is_terminal()) {
                print_diagnostic(format_args!("Still waiting. To see for what: ssc trace {id}"));
            }
            signals.wait_for_signal().await;
        }
    };
    let report = tokio::select! {
        biased;
        result = operation => Report::from_result(result)?,
        () = wait_for_signal => Report::create_unknown(get_request()?.0, "interrupted by a signal".into()),
    };
    let error_request = report.get_reference().map(|reference| reference.request);
    let request = requests.borrow().iter().copied().find(|(reference, _)| Some(reference.request) == error_request);
    let (reference, id) = request.map_or_else(get_request, Ok)?;
    Ok(report.with_reference(Some(reference)).with_request_id(id))
}

pub async fn run_call(arguments: UpdateArguments, printer: Printer) -> Result<ExitStatus> {
    let UpdateArguments { call: arguments, idempotency_key } = arguments;
    let (call, client) = (arguments.build_call()?, arguments.request.create_client()?);
    let (key, requests) = (arguments.request.load_key()?, RefCell::new(Vec::new()));
    let is_keyed = idempotency_key.is_some();
    let operation =
        client.run_update(&key, call, idempotency_key, |request| requests.borrow_mut().push(identify_request(request)));
    let status = report_operation(&requests, operation).await?.with_options(&arguments.request).print(printer, None);
    if is_keyed && matches!(status, ExitStatus::Unknown | ExitStatus::NotExecuted) {
        print_diagnostic("Keep the idempotency key for every retry: another attempt with it may have run.");
    }
    Ok(status)
}

pub fn run_sign(SignArguments { update, output, group }: SignArguments, printer: Printer) -> Result<ExitStatus> {
    let UpdateArguments { call: arguments, idempotency_key } = update;
    let (call, client) = (arguments.build_call()?, arguments.request.create_client()?);
    let (key, registry) = (arguments.request.load_key()?, client.get_current_registry());
    let group = group.map_or(registry.resolve_group(client.route_service(&call.service)), ssc_types::GroupId);
    let successor = registry.resolve_group(group);
    anyhow::ensure!(successor == group, "group {group} is retired; pass --group {successor}");
    let request = client.prepare_keyed_request(Some(&key), group, Action::Update(call), idempotency_key);
    std::fs::write(&output, codec::encode(request.get_request()))
        .with_context(|| format!("cannot write {}", output.display()))?;
    let reference = Reference::from(&request).to_string();
    printer.print_result(&json!({ "reference": reference, "request_id": request.get_id() }), &reference);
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

/// Submits `action` to the group of `service`, and prints `success_text` or why it has not succeeded.
pub async fn submit_action(
    arguments: &RequestArguments,
    service: &ServiceName,
    action: Action,
    success_text: &str,
    printer: Printer,
) -> Result<ExitStatus> {
    let (client, key, requests) = (arguments.create_client()?, arguments.load_key()?, RefCell::new(Vec::new()));
    let on_prepared = |request: &PreparedRequest| requests.borrow_mut().push(identify_request(request));
    let operation = client.run_observed_action(&key, client.route_service(service), action, on_prepared);
    Ok(report_operation(&requests, operation).await?.with_options(arguments).print(printer, Some(success_text)))
}

pub async fn run_lookup(
    LookupArguments { reference, request }: LookupArguments,
    printer: Printer,
) -> Result<ExitStatus> {
    let client = request.create_client()?;
    let key = request.load_key()?;
    let id = reference.compute_id(&client, &key);
    let result = client.lookup(&key, reference.group, reference.request).await;
    // With another account or cluster, the group certifies the absence of another request.
    let is_same_request = reference.id_prefix.map_or_else(
        || {
            result
                .as_ref()
                .is_ok_and(|found| matches!(found.outcome, RequestOutcome::Completed(_) | RequestOutcome::Pending))
        },
        |prefix| prefix == get_id_prefix(id),
    );
    let report = if is_same_request {
        Report::from_lookup(result)?.with_reference(Some(reference)).with_request_id(id).with_options(&request)
    } else {
        let message = "the reference does not name this account and cluster; pass it in full, with the --key, --delegation \
                       and --cluster of the command that printed it";
        Report::create_unknown(reference, message.into()).with_reference(None)
    };
    Ok(report.print(printer, None))
}
