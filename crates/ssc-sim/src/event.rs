//! Simulated time and the events that are scheduled in it.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_replica::{ClientId, Job, JobResult};
use ssc_types::{Bytes, ClientMessage, Timestamp};

use crate::fault::{Fault, Repair};
use crate::network::ConnectionId;

/// The index of a process. A replica has one, or two if it is a twin.
pub type ProcessIndex = usize;

/// The wall time at which every run starts.
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);

pub enum Event {
    /// The process handles its inputs and advances.
    Step(ProcessIndex),
    /// A job runs, unless the process has restarted since `incarnation`.
    RunJob {
        process: ProcessIndex,
        incarnation: u32,
        job: Job,
    },
    /// The disk has finished the writes of a job.
    FinishJob {
        process: ProcessIndex,
        incarnation: u32,
        result: Box<JobResult>,
    },
    DeliverPeerMessage {
        connection: ConnectionId,
        recipient: ProcessIndex,
        message: Bytes,
    },
    DeliverDisconnect {
        connection: ConnectionId,
        recipient: ProcessIndex,
    },
    DeliverRequest {
        recipient: ProcessIndex,
        client: ClientId,
        message: Box<ClientMessage>,
    },
    DeliverReply {
        sender: ProcessIndex,
        message: Bytes,
    },
    /// Opens the connections that are missing, and closes those that are broken or unused.
    UpdateConnections,
    /// A client sends an operation, unless it has sent it again since `attempt`.
    SubmitOperation {
        operation: usize,
        attempt: u32,
    },
    /// The operator signs a membership change.
    ChangeMembers,
    UpgradeGroup,
    FinishTrial {
        process: ProcessIndex,
        incarnation: u32,
        result: Result<ssc_types::Release, String>,
    },
    /// The operator adds a group.
    AddGroup,
    /// The operator moves slots from the first group to the second, once the first has applied the update.
    MoveShare(ssc_types::GroupId, ssc_types::GroupId),
    /// The operator sends its records to one replica.
    PollRegistry,
    InjectFault,
    StartFault(Fault, ProcessIndex),
    Repair(Repair),
}

/// The pending events. Events of the same time occur in the order of their scheduling.
#[derive(Default)]
pub struct EventQueue {
    now: Duration,
    skipped_wall_ms: u64,
    scheduled_count: u64,
    events: BTreeMap<(Duration, u64), Event>,
}

impl EventQueue {
    /// Returns the time since the start of the run.
    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the reading of a correct wall clock.
    pub fn get_wall_time(&self) -> Timestamp {
        START_TIME.add_ms(self.now.as_millis() as u64 + self.skipped_wall_ms)
    }

    /// Advances all wall clocks, for an outage of `duration_ms` in which no process runs.
    pub fn skip_wall_time(&mut self, duration_ms: u64) {
        self.skipped_wall_ms += duration_ms;
    }

    pub fn clear_events(&mut self) {
        self.events.clear();
    }

    pub fn schedule_at(&mut self, time: Duration, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((time.max(self.now), self.scheduled_count), event);
    }

    pub fn schedule_after(&mut self, delay: Duration, event: Event) {
        self.schedule_at(self.now + delay, event);
    }

    /// Advances the time to the next event and returns it, or advances to `end_time` if that is earlier.
    pub fn pop_event(&mut self, end_time: Duration) -> Option<Event> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= end_time);
        self.now = entry.as_ref().map_or(end_time, |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }
}
