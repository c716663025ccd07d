//! `ssc subscribe`: prints the certified events of a service.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use ssc_client::json::JsonEvent;
use ssc_client::{ClientError, SubscriptionError, SubscriptionOptions};
use ssc_types::{EventIndex, ServiceName};

use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::request::encode_argument;

/// The delay before the next request to a group that has certified nothing.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct SubscribeArguments {
    /// The service, such as beryl/room/0
    name: ServiceName,
    /// The parameters of its method authorize_subscription
    #[arg(value_name = "JSON", allow_negative_numbers = true)]
    argument: Option<String>,
    /// The index of the first event [default: that of the next one]
    #[arg(long, value_name = "INDEX")]
    from: Option<EventIndex>,
    /// The service_id that --json printed with the previous event. Without it, an index that a restore, an import or a new service has reused is a gap
    #[arg(long, value_name = "ID", requires = "from")]
    service_id: Option<u64>,
    /// Exit after this many events
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// Do not sign the subscription, even if there is a key
    #[arg(long)]
    anonymous: bool,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(serde::Serialize)]
struct PrintedEvent {
    #[serde(flatten)]
    event: JsonEvent,
    service_id: u64,
}

pub async fn run_subscribe(arguments: SubscribeArguments, printer: Printer) -> Result<ExitStatus> {
    let SubscribeArguments { name, argument, from, service_id, count, anonymous, request } = arguments;
    let argument = Some(encode_argument(argument.as_deref())?);
    let (client, key) = (request.create_client()?, if anonymous { None } else { request.find_key()? });
    let options = SubscriptionOptions { start_index: from, service_id, argument };
    let mut subscription = client.subscribe(key.as_ref(), name, options);
    let (mut remaining_count, mut status) = (count.unwrap_or(u64::MAX), ExitStatus::Success);
    while remaining_count > 0 {
        match subscription.receive_event().await {
            Ok(event) => {
                let printed = PrintedEvent { event: JsonEvent::from(&event), service_id: event.service_id };
                if printer.write_result(&printed, format_args!("{} {}", event.index, printed.event.value)).is_err() {
                    break;
                }
                remaining_count -= 1;
            }
            Err(error @ SubscriptionError::Gap { expected_index, next_index, .. }) => {
                printer.print_json(&json!({ "gap": { "expected_index": expected_index, "next_index": next_index } }));
                print_diagnostic(format_args!("error: {error}"));
                status = ExitStatus::Error;
            }
            Err(error @ SubscriptionError::Denied(_)) => {
                printer.print_json(&json!({ "error": error.to_string() }));
                print_diagnostic(format_args!("error: {error}"));
                return Ok(ExitStatus::NotExecuted);
            }
            Err(SubscriptionError::Client(error))
                if subscription.get_service_id().is_none()
                    || matches!(error, ClientError::Invalid(_) | ClientError::Internal(_)) =>
            {
                return Err(error.into());
            }
            Err(error) => {
                print_diagnostic(format_args!("warning: {error}; retrying"));
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
    Ok(status)
}
