//! `ssc service move`, and the choice of a group at creation.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use ssc_client::{Client, SigningKey};
use ssc_types::{DEFAULT_MOVE_BYTES_PER_SECOND, GroupId, MoveOrder, MovePhase, MoveScope, MoveStatus, ServiceName};

use super::service::ServiceArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};

/// Each move waits for some round trips.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);

/// The context of an error after the start of a move. Whatever that error proves about a poll, the move has no outcome yet.
#[derive(Debug)]
pub struct MoveContinues;

impl std::fmt::Display for MoveContinues {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the move continues, and the same command waits for it again")
    }
}

#[derive(Args)]
pub struct MoveArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// The destination. The current group cancels an unfinished move
    #[arg(long)]
    group: u16,
    /// The limit of the copy
    #[arg(long, value_name = "MIB_PER_SECOND", default_value_t = DEFAULT_MOVE_BYTES_PER_SECOND >> 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    max_rate: u64,
}

fn describe_phase(status: &MoveStatus) -> String {
    match &status.phase {
        MovePhase::Scanning => format!("searching group {}", status.source),
        MovePhase::Waiting(group) => format!("waiting for group {group}"),
        MovePhase::Copying => format!("copying from group {} to group {}", status.source, status.destination),
        MovePhase::Installing | MovePhase::Finished => format!("starting in group {}", status.destination),
        MovePhase::Failed(cause) => format!("failed: {cause}"),
    }
}

/// Runs `order` to its end, with a progress bar on a terminal.
pub async fn complete_move(
    client: &Client,
    key: &SigningKey,
    source: GroupId,
    order: &MoveOrder,
) -> Result<MoveStatus> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes}").expect("the template is valid");
    let (progress, mut has_started) = (ProgressBar::new(0).with_style(style), false);
    // The awaited group, since when it is awaited, and whether that is reported.
    let mut wait = None::<(GroupId, Instant, bool)>;
    let show_status = |status: &MoveStatus| {
        has_started = true;
        wait.take_if(|(group, ..)| status.phase != MovePhase::Waiting(*group));
        if let MovePhase::Waiting(group) = status.phase
            && let (_, start_time, is_reported @ false) = wait.get_or_insert((group, Instant::now(), false))
            && progress.is_hidden()
            && start_time.elapsed() >= MIN_REPORTED_WAIT
        {
            *is_reported = true;
            let causes = match group == status.destination {
                true => {
                    "that group is down or lags, the stream to it is slow, or other moves have reserved its disk space"
                }
                false => "that group is down or lags, or its streams are slow",
            };
            print_diagnostic(format_args!("waiting: the move needs group {group}: {causes}; see `ssc status`"));
        }
        progress.set_length(status.total_bytes.max(status.copied_bytes));
        progress.set_position(status.copied_bytes);
        progress.set_message(describe_phase(status));
    };
    let result = client.run_move(key, source, order, show_status).await;
    progress.finish_and_clear();
    match result {
        Ok(MoveStatus { phase: MovePhase::Failed(cause), source, destination, .. }) => {
            bail!("the move from group {source} to group {destination} has failed: {cause}")
        }
        Err(error) if has_started => Err(error).context(MoveContinues),
        result => Ok(result?),
    }
}

/// Moves the name `name` to `group`, unless a service has it.
pub async fn move_free_name(client: &Client, key: &SigningKey, name: &ServiceName, group: GroupId) -> Result<()> {
    match client.describe_service(key, name.clone()).await {
        Err(error) if super::is_rejected_for(&error, ssc_types::RejectionReason::NoSuchService) => {
            let scope = MoveScope::Service(name.clone());
            let order = MoveOrder { scope, destination: group, max_bytes_per_second: DEFAULT_MOVE_BYTES_PER_SECOND };
            complete_move(client, key, group, &order).await.map(drop)
        }
        result => Ok(result.map(drop)?),
    }
}

pub async fn run_move(arguments: MoveArguments, printer: Printer) -> Result<ExitStatus> {
    let MoveArguments { service: ServiceArguments { name, request }, group, max_rate } = arguments;
    let (client, key, destination) = (request.create_client()?, request.load_key()?, GroupId(group));
    // An operator may move a service without the right to describe it.
    if let Err(error) = client.describe_service(&key, name.clone()).await
        && !super::is_rejected_for(&error, ssc_types::RejectionReason::NotAuthorized)
    {
        return Err(error.into());
    }
    let order =
        MoveOrder { scope: MoveScope::Service(name.clone()), destination, max_bytes_per_second: max_rate << 20 };
    let MoveStatus { source, copied_bytes, .. } = complete_move(&client, &key, destination, &order).await?;
    let text = match source == destination {
        true => format!("{name} is in group {destination}"),
        false => format!("moved {name} from group {source} to group {destination}"),
    };
    printer.print_result(&json!({ "source": source, "group": destination, "copied_bytes": copied_bytes }), text);
    Ok(ExitStatus::Success)
}
