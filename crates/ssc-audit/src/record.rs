//! What an audit observed. Times are microseconds on the audit's monotonic clock; a service is an index.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::schema::{Behavior, Entry, Event, Response};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum OperationKind {
    Update(Behavior),
    Upgrade { version: u8 },
    Read,
}

/// A certified response, as a client received it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Answer {
    pub time_us: u64,
    pub height: Option<u64>,
    pub response: Response,
}

/// One signed request or one read, with an answer for each time that it was submitted.
#[derive(Clone, Debug, Serialize)]
pub struct Operation {
    pub id: u64,
    pub service: usize,
    pub kind: OperationKind,
    /// A time before the request existed.
    pub start_us: u64,
    pub answers: Vec<Answer>,
}

/// A service, with its log and balance at the end of the audit.
#[derive(Clone, Debug, Serialize)]
pub struct Service {
    pub name: String,
    pub group: u16,
    pub log: Vec<Entry>,
    pub balance: i64,
}

/// An interval throughout which f + 1 replicas of `group` were killed, paused or cut off.
#[derive(Clone, Debug, Serialize)]
pub struct Outage {
    pub group: u16,
    pub start_us: u64,
    pub end_us: u64,
}

/// The return of a replica with an empty or old data directory.
#[derive(Clone, Debug, Serialize)]
pub struct Recovery {
    pub replica: String,
    /// A height that a client had seen certified before the replica lost its data.
    pub acknowledged_height: u64,
    /// Its height when it first reported the phase `Serving`.
    pub serving_height: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Record {
    pub services: Vec<Service>,
    pub operations: Vec<Operation>,
    pub outages: Vec<Outage>,
    pub recoveries: Vec<Recovery>,
    pub fault_count: u64,
}

impl Record {
    /// Returns the counts that show which cases the run reached.
    pub fn format_summary(&self) -> String {
        let format_variant = |value: &dyn std::fmt::Debug| format!("{value:?}").split(['(', ' ']).take(1).collect();
        let mut counts = BTreeMap::<String, u64>::new();
        let mut add_count =
            |subject: String, case: String| *counts.entry(format!("{subject} {case}")).or_default() += 1;
        for operation in &self.operations {
            for (index, answer) in operation.answers.iter().enumerate() {
                let case = if index == 0 { format_variant(&answer.response) } else { "resubmitted".into() };
                add_count(format_variant(&operation.kind), case);
            }
        }
        for entry in self.services.iter().flat_map(|service| &service.log) {
            match &entry.event {
                Event::Resolved(response) => add_count("Call".into(), format_variant(response)),
                Event::Sent(_) | Event::Refused => add_count("Call".into(), format_variant(&entry.event)),
                _ => {}
            }
        }
        let (fault_count, outage_count, recovery_count) = (self.fault_count, self.outages.len(), self.recoveries.len());
        format!("{fault_count} faults, {outage_count} outages, {recovery_count} recoveries; {counts:?}")
    }
}
