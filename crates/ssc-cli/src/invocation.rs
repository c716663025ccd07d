//! `ssc invocation list` and `abort`, and the description of an invocation that `ssc trace` shares with them.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;
use ssc_client::{Client, ManagementError, SigningKey};
use ssc_types::{
    Action, Bytes, Caller, DiagnosticQuery, GroupId, InvocationOrigin, InvocationPage, InvocationProgress,
    InvocationReport, InvocationWait, MethodName, ServiceName, Timestamp,
};

use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::request::submit_action;

#[derive(Subcommand)]
pub enum InvocationCommand {
    /// List the suspended invocations of a service, oldest first
    List(ListArguments),
    /// End a suspended invocation as failed. Its committed transactions and its open calls stay
    Abort(AbortArguments),
}

#[derive(Args)]
pub struct ListArguments {
    /// The service
    name: ServiceName,
    /// The maximum number of invocations to print
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(Args)]
pub struct AbortArguments {
    /// The service
    name: ServiceName,
    /// The ID that `ssc invocation list` or `ssc trace` shows
    id: u64,
    #[command(flatten)]
    request: RequestArguments,
}

/// An unfinished invocation, with times relative to the block that reported it.
#[derive(Serialize)]
pub struct Invocation {
    service: ServiceName,
    method: Option<MethodName>,
    group: GroupId,
    /// `None` while it is queued.
    id: Option<u64>,
    /// Whether it is queued because its service is paused.
    is_paused: bool,
    age_ms: Option<u64>,
    caller: String,
    request_id: Option<String>,
    await_count: u32,
    /// The number of waits, of which `waits` has the first.
    pub wait_count: u32,
    pub waits: Vec<Wait>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Wait {
    Call(CallWait),
    Sleep { remaining_ms: u64 },
    Credit { group: GroupId, remaining_ms: u64 },
    Signal { name: String, remaining_ms: u64 },
    ExternalCall { endpoint: ssc_types::EndpointName, lease_count: u32, last_cause: Option<String>, remaining_ms: u64 },
    Draw,
}

#[derive(Serialize)]
pub struct CallWait {
    pub group: GroupId,
    /// The origin of the invocation that the call starts.
    #[serde(skip)]
    pub origin: InvocationOrigin,
    unacknowledged: Option<UnacknowledgedCall>,
}

#[derive(Serialize)]
struct UnacknowledgedCall {
    service: ServiceName,
    method: MethodName,
    age_ms: u64,
}

fn format_duration(duration_ms: u64) -> String {
    format!("{:.1} s", duration_ms as f64 / 1000.0)
}

impl Invocation {
    fn new(report: InvocationReport, group: GroupId, time: Timestamp) -> Self {
        let InvocationReport { origin, caller, service, method, progress } = report;
        let is_paused = matches!(progress, InvocationProgress::Queued { is_paused: true, .. });
        let (id, start_time, await_count, wait_count, waits) = match progress {
            InvocationProgress::Queued { accepted_time, .. } => (None, accepted_time, 0, 0, Vec::new()),
            InvocationProgress::Suspended { id, start_time, await_count, wait_count, waits } => {
                let waits = waits.into_iter().map(|wait| Wait::new(wait, group, id, time)).collect();
                (Some(id), Some(start_time), await_count, wait_count, waits)
            }
        };
        let caller = match caller {
            Caller::Anonymous => "anonymous".into(),
            Caller::User(key) | Caller::Device { account: key, .. } => key.to_string(),
            Caller::Service(name) => name.to_string(),
        };
        let request_id = if let InvocationOrigin::Request(id) = origin { Some(id.to_string()) } else { None };
        let age_ms = start_time.map(|start_time| time.get_ms_since(start_time));
        Self { service, method, group, id, is_paused, age_ms, caller, request_id, await_count, wait_count, waits }
    }

    /// Prints the invocation, and below it each wait followed by what `print_callee` prints for it.
    pub fn print(&self, printer: Printer, indent: &str, print_callee: &dyn Fn(&CallWait, &str)) {
        let Self { service, group, .. } = self;
        let method = self.method.as_ref().map_or("(management)", MethodName::as_str);
        let state = self.id.map_or("queued".into(), |id| format!("invocation {id}"));
        let age = self.age_ms.map_or(String::new(), |age_ms| format!(", age {}", format_duration(age_ms)));
        let source = self.request_id.as_ref().map_or(format!("caller {}", self.caller), |id| format!("request {id}"));
        printer.print_text(format_args!("{indent}{service} {method}: {state} in group {group}{age}, {source}"));
        for wait in &self.waits {
            printer.print_text(format_args!("{indent}  waits for {}", wait.describe()));
            if let Wait::Call(call) = wait {
                print_callee(call, &format!("{indent}    "));
            }
        }
        match self.wait_count as usize {
            0 if self.is_paused => printer.print_text(format_args!("{indent}  waits for the service to be resumed")),
            0 if self.id.is_some() => printer.print_text(format_args!("{indent}  is queued to resume")),
            wait_count if wait_count > self.waits.len() => {
                printer.print_text(format_args!("{indent}  waits for {} more", wait_count - self.waits.len()));
            }
            _ => {}
        }
    }
}

impl Wait {
    fn new(wait: InvocationWait, own_group: GroupId, invocation: u64, time: Timestamp) -> Self {
        match wait {
            InvocationWait::Call { handle, group, unacknowledged } => Self::Call(CallWait {
                group,
                origin: InvocationOrigin::Call { group: own_group, invocation, handle },
                unacknowledged: unacknowledged.map(|call| UnacknowledgedCall {
                    service: call.service,
                    method: call.method,
                    age_ms: time.get_ms_since(call.send_time),
                }),
            }),
            InvocationWait::Sleep { due_time } => Self::Sleep { remaining_ms: due_time.get_ms_since(time) },
            InvocationWait::Credit { group, deadline } => {
                Self::Credit { group, remaining_ms: deadline.get_ms_since(time) }
            }
            InvocationWait::Draw => Self::Draw,
            InvocationWait::Signal { name, deadline } => {
                Self::Signal { name: String::from_utf8_lossy(&name).into(), remaining_ms: deadline.get_ms_since(time) }
            }
            InvocationWait::ExternalCall { endpoint, lease_count, last_cause, deadline } => {
                Self::ExternalCall { endpoint, lease_count, last_cause, remaining_ms: deadline.get_ms_since(time) }
            }
        }
    }

    fn describe(&self) -> String {
        match self {
            Self::Call(CallWait { group, unacknowledged: None, .. }) => format!("a call to group {group}"),
            Self::Call(CallWait {
                group,
                unacknowledged: Some(UnacknowledgedCall { service, method, age_ms }),
                ..
            }) => {
                format!("a call to group {group}: {service} {method}, unacknowledged for {}", format_duration(*age_ms))
            }
            Self::Sleep { remaining_ms } => format!("a sleep that ends in {}", format_duration(*remaining_ms)),
            Self::Credit { group, remaining_ms } => {
                format!("credit for group {group}, for at most {}", format_duration(*remaining_ms))
            }
            Self::Draw => "random bytes".into(),
            Self::Signal { name, remaining_ms } => {
                format!("the signal {name:?}, for at most {}", format_duration(*remaining_ms))
            }
            Self::ExternalCall { endpoint, lease_count, last_cause, remaining_ms } => format!(
                "a call to the endpoint {endpoint} with {lease_count} leases, for at most {}{}",
                format_duration(*remaining_ms),
                last_cause.as_ref().map_or(String::new(), |cause| format!("; last error: {}", cause.escape_debug()))
            ),
        }
    }
}

/// What the pages of a search in one group contain.
#[derive(Default)]
pub struct SearchResult {
    pub invocations: Vec<(InvocationOrigin, Invocation)>,
    pub unauthorized_origins: Vec<InvocationOrigin>,
}

/// Fetches the pages of the query that `build_query` returns for a cursor, until they have `min_count` results or end.
pub async fn search_group(
    client: &Client,
    key: &SigningKey,
    group: GroupId,
    min_count: usize,
    build_query: impl Fn(Bytes) -> DiagnosticQuery,
) -> Result<SearchResult, ManagementError> {
    let (mut result, mut next_cursor) = (SearchResult::default(), Some(Bytes::new()));
    while let Some(cursor) = next_cursor
        && result.invocations.len() + result.unauthorized_origins.len() < min_count
    {
        let reply = client.run_diagnostic_query::<InvocationPage>(key, group, build_query(cursor)).await?;
        let reports = reply.outcome.reports.into_iter();
        result
            .invocations
            .extend(reports.map(|report| (report.origin, Invocation::new(report, reply.group, reply.time))));
        result.unauthorized_origins.extend(reply.outcome.unauthorized_origins);
        next_cursor = reply.outcome.next_cursor;
    }
    Ok(result)
}

async fn run_list(ListArguments { name, limit, request }: ListArguments, printer: Printer) -> Result<ExitStatus> {
    let (client, key) = (request.create_client()?, request.load_key()?);
    let group = client.route_service(&name);
    let build_query = |cursor| DiagnosticQuery::Invocations { service: name.clone(), cursor };
    let result = search_group(&client, &key, group, limit.saturating_add(1), build_query).await?;
    let has_more = result.invocations.len() > limit;
    let invocations = Vec::from_iter(result.invocations.into_iter().take(limit).map(|(_, invocation)| invocation));
    printer.print_json(&json!({ "invocations": invocations, "has_more": has_more }));
    invocations.iter().for_each(|invocation| invocation.print(printer, "", &|_, _| {}));
    if has_more {
        print_diagnostic(format_args!("{name} has more suspended invocations than --limit {limit}"));
    } else if invocations.is_empty() {
        printer.print_text(format_args!("{name} has no suspended invocation"));
    }
    Ok(ExitStatus::Success)
}

async fn run_abort(AbortArguments { name, id, request }: AbortArguments, printer: Printer) -> Result<ExitStatus> {
    let action = Action::Abort { service: name.clone(), invocation: id };
    submit_action(&request, &name, action, &format!("aborted invocation {id} of {name}"), printer).await
}

pub async fn run_invocation_command(command: InvocationCommand, printer: Printer) -> Result<ExitStatus> {
    match command {
        InvocationCommand::List(arguments) => run_list(arguments, printer).await,
        InvocationCommand::Abort(arguments) => run_abort(arguments, printer).await,
    }
}
