//! The commands that manage services and modules: `deploy`, `service` and `module`.

pub mod deploy;
mod export;
pub mod module;
pub mod moves;
mod scan;
pub mod service;

use anyhow::Result;
use ssc_client::{ManagementError, ReplyError};
use ssc_types::RejectionReason;

use crate::output::{ExitStatus, Printer, print_error};

/// Returns the exit code that `docs/cli.md` gives to the request which caused `error`.
fn get_exit_status(error: &ManagementError) -> ExitStatus {
    use ssc_client::ClientError::*;
    match error {
        ManagementError::Reply(ReplyError::Rejected(_))
        | ManagementError::Client(Expired { .. } | Moved { .. } | ClockSkew { has_expired: true, .. }) => {
            ExitStatus::NotExecuted
        }
        ManagementError::Reply(ReplyError::Failed(_)) => ExitStatus::Failed,
        ManagementError::Client(Invalid(_) | Internal(_) | Unreachable { .. } | Admin { .. })
        | ManagementError::Io(_)
        | ManagementError::Invalid(_) => ExitStatus::Error,
        ManagementError::Client(_) | ManagementError::Reply(ReplyError::Undecodable(_)) => ExitStatus::Unknown,
    }
}

fn is_rejected_for(error: &ManagementError, reason: RejectionReason) -> bool {
    matches!(error, ManagementError::Reply(ReplyError::Rejected(rejection)) if rejection.reason == reason)
}

/// Prints a [`ManagementError`] in `result`, and returns its exit code.
fn report_error(result: Result<ExitStatus>, printer: Printer) -> Result<ExitStatus> {
    let Err(error) = result else { return result };
    let Some(status) = error.downcast_ref().map(get_exit_status) else { return Err(error) };
    let status = if error.is::<moves::MoveContinues>() { ExitStatus::Unknown } else { status };
    let message = format!("{error:#}");
    print_error(&message);
    printer.print_json(&serde_json::json!({ "error": message }));
    Ok(status)
}

/// Prints `rows` in aligned columns.
fn print_table<const N: usize>(printer: Printer, titles: [&str; N], rows: impl Iterator<Item = [String; N]>) {
    let rows = Vec::from_iter([titles.map(String::from)].into_iter().chain(rows));
    let widths: [usize; N] = std::array::from_fn(|index| rows.iter().map(|row| row[index].len()).max().unwrap_or(0));
    for row in &rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        printer.print_text(String::from_iter(cells).trim_end());
    }
}

#[cfg(test)]
mod tests {
    use ssc_client::ClientError;
    use ssc_types::{GroupId, RequestReference, Timestamp};

    use super::*;

    #[test]
    fn clock_skew_has_the_exit_status_of_what_it_proves() {
        let get_status = |has_expired| {
            get_exit_status(&ManagementError::Client(ClientError::ClockSkew {
                group: GroupId(0),
                reference: RequestReference {
                    nonce: Default::default(),
                    expiry: Timestamp(1),
                    action_digest: Default::default(),
                },
                group_time: Timestamp(2),
                local_time: Timestamp(1),
                has_expired,
            }))
        };
        assert!(matches!([false, true].map(get_status), [ExitStatus::Unknown, ExitStatus::NotExecuted]));
    }

    #[test]
    fn failed_poll_of_a_started_move_is_an_unknown_outcome() {
        let error = anyhow::Error::from(ManagementError::Client(ClientError::Expired { group: GroupId(0) }));
        let status = report_error(Err(error.context(moves::MoveContinues)), Printer { is_json: false });
        assert!(matches!(status, Ok(ExitStatus::Unknown)));
    }
}
