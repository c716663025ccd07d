//! A daily digest of a room: a recurring timer reads its latest messages, and keeps those since the previous digest.

use beryl_common::{Entry, Error, authorize_administrator, set_administrator};
use ssc_sdk::{Caller, Cell, Log, PublicKey, Schedule, ServiceName, Value, get_block_time_ms, get_caller};

const RETAINED_ISSUE_COUNT: u64 = 30;

/// One digest.
#[derive(Default, Value)]
#[value(closed)]
pub struct Issue {
    time_ms: u64,
    /// The number of the latest message of the room.
    last_sequence: u64,
    /// The number of messages since the previous digest.
    message_count: u64,
    /// The latest of them.
    entries: Vec<Entry>,
}

#[ssc_sdk::service]
pub struct Digest {
    administrator: Cell<PublicKey>,
    issues: Log<Issue>,
}

#[ssc_sdk::service]
impl Digest {
    #[init]
    fn initialize(&mut self, room: ServiceName) -> Result<(), Error> {
        set_administrator(&mut self.administrator);
        self.set_schedule(room, "0 6 * * *".into())
    }

    /// Replaces the room and the cron expression. Only the administrator may call it.
    #[update]
    fn set_schedule(&self, room: ServiceName, cron: String) -> Result<(), Error> {
        authorize_administrator(&self.administrator)?;
        let schedule = Schedule::from_cron("digest", cron).with_retries(10, 1000, 600_000);
        DigestClient::from(schedule).build_issue(room).map_err(|_| Error::Busy)
    }

    /// An error makes the group repeat the run.
    #[update]
    async fn build_issue(&mut self, room: ServiceName) -> Result<(), String> {
        if get_caller() != Caller::Service(ssc_sdk::get_service_name()) {
            return Err("only the timer may build an issue".into());
        }
        let latest = ssc_sdk::call::<(u64, Vec<Entry>)>(room, "get_latest", ()).await;
        let (last_sequence, mut entries) = latest.map_err(|error| error.to_string())?;
        let previous_sequence = self.get_latest_issue().unwrap_or_default().last_sequence;
        entries.retain(|entry| entry.sequence > previous_sequence);
        let message_count = last_sequence.saturating_sub(previous_sequence);
        let index = self.issues.append(&Issue { time_ms: get_block_time_ms(), last_sequence, message_count, entries });
        self.issues.truncate_before((index + 1).saturating_sub(RETAINED_ISSUE_COUNT));
        Ok(())
    }

    #[query]
    fn get_latest_issue(&self) -> Option<Issue> {
        self.issues.iter_latest(1).next().map(|(_, issue)| issue)
    }

    /// Returns the time and the message count of each retained digest.
    #[query]
    fn list_issues(&self) -> Vec<(u64, u64)> {
        self.issues.iter().map(|(_, issue)| (issue.time_ms, issue.message_count)).collect()
    }
}
