//! `ssc trace`: follows the calls of an unfinished request, one level of the call tree at a time.
//!
//! Each step is a certified read of one group. The steps are not one snapshot, so a call can finish between two of them.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use clap::Args;
use serde::Serialize;
use serde_json::{Value, json};
use ssc_client::{Client, ClientError, ManagementError, SigningKey};
use ssc_types::{DiagnosticQuery, GroupId, InvocationOrigin, MAX_REPORTED_INVOCATION_COUNT, RequestId};
use tokio::task::JoinSet;

use crate::cluster::RequestArguments;
use crate::invocation::{Invocation, SearchResult, Wait, search_group};
use crate::output::{ExitStatus, Printer};

#[derive(Args)]
#[command(mut_arg("timeout_s", |argument| {
    argument.default_value("5").help("How long to wait for a group before it counts as unavailable")
}))]
pub struct TraceArguments {
    /// The ID that `ssc call`, `ssc lookup` or `ssc invocation list` printed
    #[arg(value_parser = parse_request_id)]
    request_id: RequestId,
    #[command(flatten)]
    request: RequestArguments,
}

fn parse_request_id(text: &str) -> Result<RequestId, &'static str> {
    text.parse().map_err(|_| "expected 64 hexadecimal digits; for a reference, `ssc lookup` prints the ID")
}

/// What the group of a request or call says about it.
#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum Node {
    Found(Invocation),
    /// The call or its response is on the way.
    InTransit,
    NotAuthorized,
    GroupUnavailable {
        cause: String,
    },
}

struct Tracer {
    client: Client,
    key: SigningKey,
    nodes: Vec<(InvocationOrigin, Node)>,
    /// The groups that did not answer, with the cause. They are not asked again.
    unavailable_groups: BTreeMap<GroupId, String>,
}

impl Tracer {
    /// Asks each group for its origins, concurrently, and adds a node for each that is found. Returns once
    /// `expected_count` are found.
    async fn search_groups(
        &mut self,
        searches: BTreeMap<GroupId, Vec<InvocationOrigin>>,
        expected_count: usize,
    ) -> Result<()> {
        let mut tasks = JoinSet::new();
        for (group, origins) in searches.into_iter().filter(|(group, _)| !self.unavailable_groups.contains_key(group)) {
            let (client, key) = (self.client.clone(), self.key.clone());
            tasks.spawn(async move {
                let build_query = |cursor| DiagnosticQuery::Trace { origins: origins.clone(), cursor };
                (group, search_group(&client, &key, group, origins.len(), build_query).await)
            });
        }
        let expected_node_count = self.nodes.len() + expected_count;
        while self.nodes.len() < expected_node_count
            && let Some(result) = tasks.join_next().await
        {
            match result? {
                (_, Ok(SearchResult { invocations, unauthorized_origins })) => {
                    // An invocation that starts between two pages is in both, and the later report counts.
                    for (origin, invocation) in invocations.into_iter().rev() {
                        self.add_node(origin, Node::Found(invocation));
                    }
                    unauthorized_origins.into_iter().for_each(|origin| self.add_node(origin, Node::NotAuthorized));
                }
                (
                    group,
                    Err(ManagementError::Client(
                        ClientError::Unavailable { cause, .. } | ClientError::Unknown { cause, .. },
                    )),
                ) => {
                    self.unavailable_groups.insert(group, cause);
                }
                (group, Err(ManagementError::Client(error @ ClientError::Expired { .. }))) => {
                    self.unavailable_groups.insert(group, error.to_string());
                }
                (_, Err(error)) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn add_node(&mut self, origin: InvocationOrigin, node: Node) {
        if self.find_node(origin).is_none() {
            self.nodes.push((origin, node));
        }
    }

    fn find_node(&self, origin: InvocationOrigin) -> Option<&Node> {
        self.nodes.iter().find(|(known, _)| *known == origin).map(|(_, node)| node)
    }

    /// Follows at most [`MAX_REPORTED_INVOCATION_COUNT`] calls per level.
    async fn follow_calls(&mut self) -> Result<()> {
        let mut level_start = 0;
        while level_start < self.nodes.len() {
            let waits = self.nodes[level_start..].iter().flat_map(|(_, node)| match node {
                Node::Found(invocation) => &invocation.waits[..],
                _ => &[],
            });
            let calls = waits
                .filter_map(|wait| if let Wait::Call(call) = wait { Some((call.group, call.origin)) } else { None });
            let calls = Vec::from_iter(calls.take(MAX_REPORTED_INVOCATION_COUNT));
            let mut searches = BTreeMap::<_, Vec<_>>::new();
            calls.iter().for_each(|(group, origin)| searches.entry(*group).or_default().push(*origin));
            level_start = self.nodes.len();
            self.search_groups(searches, calls.len()).await?;
            for (group, origin) in calls {
                let cause = self.unavailable_groups.get(&group).cloned();
                self.add_node(origin, cause.map_or(Node::InTransit, |cause| Node::GroupUnavailable { cause }));
            }
        }
        Ok(())
    }

    /// Returns the node of `origin`, with the node of each call under `callee`, or null if it was not followed.
    fn build_json(&self, origin: InvocationOrigin) -> Value {
        let node = self.find_node(origin);
        let mut value = json!(node);
        if let Some(Node::Found(invocation)) = node {
            for (index, wait) in invocation.waits.iter().enumerate() {
                if let Wait::Call(call) = wait {
                    value["waits"][index]["callee"] = self.build_json(call.origin);
                }
            }
        }
        value
    }

    fn print_node(&self, printer: Printer, origin: InvocationOrigin, indent: &str) {
        let text = match self.find_node(origin) {
            Some(Node::Found(invocation)) => {
                return invocation
                    .print(printer, indent, &|call, indent| self.print_node(printer, call.origin, indent));
            }
            Some(Node::InTransit) => "the call or its response is in transit".into(),
            Some(Node::NotAuthorized) => "it is in a service that this key may not manage".into(),
            Some(Node::GroupUnavailable { cause }) => format!("that group has no quorum or is unreachable: {cause}"),
            None => format!("not followed: this level has more than {MAX_REPORTED_INVOCATION_COUNT} calls"),
        };
        printer.print_text(format_args!("{indent}{text}"));
    }
}

pub async fn run_trace(TraceArguments { request_id, request }: TraceArguments, printer: Printer) -> Result<ExitStatus> {
    let (client, key, root) = (request.create_client()?, request.load_key()?, InvocationOrigin::Request(request_id));
    // The ID does not name its group.
    let searches = client.fetch_registry().await.iter_active_groups().map(|(group, _)| (group, vec![root])).collect();
    let mut tracer = Tracer { client, key, nodes: Vec::new(), unavailable_groups: BTreeMap::new() };
    tracer.search_groups(searches, 1).await?;
    match (tracer.find_node(root), Vec::from_iter(tracer.unavailable_groups.keys().map(GroupId::to_string))) {
        (Some(Node::Found(_)), _) => {}
        (Some(_), _) => bail!("key {} may not manage the service of request {request_id}", tracer.key.get_public_key()),
        (None, groups) if groups.is_empty() => {
            bail!(
                "request {request_id} is not queued or suspended: it has finished, was not accepted, or waits for an \
                 earlier request with its idempotency key"
            )
        }
        (None, groups) => bail!(
            "request {request_id} is in no group that answered; without quorum or unreachable: group {}",
            groups.join(", ")
        ),
    }
    tracer.follow_calls().await?;
    printer.print_json(&tracer.build_json(root));
    tracer.print_node(printer, root, "");
    Ok(ExitStatus::Success)
}
