//! Checks a record against the promises. It is a pure function of the record.

use std::collections::HashMap;

use crate::record::{Operation, OperationKind, Record};
use crate::schema::{Behavior, Delivery, Entry, Event, Position, Response, Transfer};

/// The rules of `docs/audit.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Durability,
    AtMostOnce,
    OneResponse,
    NeverRan,
    CorrectResponse,
    Order,
    Freshness,
    Conservation,
    Quorum,
    Isolation,
    CatchUp,
    Upgrade,
}

#[derive(Debug)]
pub struct Violation {
    pub rule: Rule,
    pub evidence: String,
}

/// An entry with its location.
#[derive(Clone, Copy, Debug)]
struct Occurrence<'a> {
    service: usize,
    position: Position,
    entry: &'a Entry,
}

/// The entries that have one ID.
#[derive(Debug, Default)]
struct Trace<'a> {
    run: Option<Occurrence<'a>>,
    sent: Option<Occurrence<'a>>,
    resolved: Option<Occurrence<'a>>,
    timer_set: Option<Occurrence<'a>>,
    timer_fired: Option<Occurrence<'a>>,
}

struct Checker<'a> {
    record: &'a Record,
    violations: Vec<Violation>,
}

type Traces<'a> = HashMap<u64, Trace<'a>>;

/// A transfer's ID is that of its request plus an index below this.
pub const ID_STRIDE: u64 = 1024;

pub fn check_record(record: &Record) -> Vec<Violation> {
    let mut checker = Checker { record, violations: Vec::new() };
    let traces = checker.build_traces();
    record.operations.iter().for_each(|operation| checker.check_operation(operation, &traces));
    traces.values().for_each(|trace| checker.check_trace(trace));
    checker.check_logs(&traces);
    checker.check_freshness(&traces);
    checker.check_faults();
    checker.violations
}

impl<'a> Checker<'a> {
    fn require_rule(&mut self, rule: Rule, is_kept: bool, evidence: impl std::fmt::Debug) {
        if !is_kept {
            self.violations.push(Violation { rule, evidence: format!("{evidence:?}") });
        }
    }

    fn build_traces(&mut self) -> Traces<'a> {
        let mut traces = Traces::new();
        for (service, log) in self.record.services.iter().map(|service| &service.log).enumerate() {
            for (length, entry) in (1..).zip(log) {
                let trace = traces.entry(entry.id).or_default();
                let (slot, rule) = match entry.event {
                    Event::Started | Event::Upgraded | Event::Received => (&mut trace.run, Rule::AtMostOnce),
                    Event::Sent(_) | Event::Refused => (&mut trace.sent, Rule::AtMostOnce),
                    Event::Resolved(_) => (&mut trace.resolved, Rule::OneResponse),
                    Event::TimerSet => (&mut trace.timer_set, Rule::AtMostOnce),
                    Event::TimerFired => (&mut trace.timer_fired, Rule::AtMostOnce),
                };
                let occurrence = Occurrence { service, position: Position { length, digest: entry.digest }, entry };
                let earlier = slot.replace(occurrence);
                self.require_rule(rule, earlier.is_none(), (earlier, occurrence));
            }
        }
        traces
    }

    fn check_operation(&mut self, operation: &Operation, traces: &Traces) {
        let Some(response) = operation.answers.first().map(|answer| answer.response) else {
            return self.require_rule(Rule::OneResponse, false, operation);
        };
        self.require_rule(Rule::OneResponse, operation.answers.iter().all(|it| it.response == response), operation);
        let run = traces.get(&operation.id).and_then(|trace| trace.run);
        let is_expected = match (operation.kind, response) {
            (OperationKind::Read, Response::Replied(position)) => {
                let log = &self.record.services[operation.service].log;
                let digest =
                    position.length.checked_sub(1).map_or(Some(0), |index| Some(log.get(index as usize)?.digest));
                return self.require_rule(Rule::Durability, digest == Some(position.digest), (operation, digest));
            }
            (_, Response::Expired) => true,
            (OperationKind::Update(behavior), _) => is_response_of(behavior, response),
            (OperationKind::Upgrade { version }, Response::Deployed) => {
                self.require_rule(Rule::Upgrade, run.is_none_or(|run| run.entry.version == version), (operation, run));
                true
            }
            _ => false,
        };
        self.require_rule(Rule::CorrectResponse, is_expected, operation);
        self.check_effect(response, operation.service, run, operation);
    }

    /// Checks that the entry `run` exists exactly if `response` says that the request or call committed.
    fn check_effect(
        &mut self,
        response: Response,
        service: usize,
        run: Option<Occurrence>,
        subject: impl std::fmt::Debug,
    ) {
        let (rule, is_kept) = match response {
            Response::Replied(position) => {
                (Rule::Durability, run.is_some_and(|run| run.service == service && run.position == position))
            }
            Response::Deployed | Response::Failed { has_committed: true } => {
                (Rule::Durability, run.is_some_and(|run| run.service == service))
            }
            _ => (Rule::NeverRan, run.is_none()),
        };
        self.require_rule(rule, is_kept, (subject, run));
    }

    fn check_trace(&mut self, trace: &Trace) {
        self.require_rule(Rule::OneResponse, trace.timer_set.is_some() == trace.timer_fired.is_some(), trace);
        let Some(Occurrence { entry: Entry { event: Event::Sent(transfer), version, .. }, .. }) = trace.sent else {
            // The call was refused, or the transaction that sent it was discarded.
            let is_received = trace.run.is_some_and(|run| run.entry.event == Event::Received);
            return self.require_rule(Rule::NeverRan, !is_received && trace.resolved.is_none(), trace);
        };
        let callee = self.record.services.iter().position(|it| it.name == transfer.callee).unwrap_or(usize::MAX);
        if transfer.delivery == Delivery::OneWay {
            return self.require_rule(Rule::OneResponse, trace.run.is_some_and(|run| run.service == callee), trace);
        }
        let Some(resolution @ &Entry { event: Event::Resolved(response), .. }) = trace.resolved.map(|it| it.entry)
        else {
            return self.require_rule(Rule::OneResponse, false, trace);
        };
        let is_expected = match transfer.delivery {
            Delivery::MissingMethod | Delivery::MissingService => response == Response::Rejected,
            Delivery::Deadline(_) if response == Response::Rejected => true,
            _ => is_response_of(transfer.behavior, response),
        };
        self.require_rule(Rule::CorrectResponse, is_expected, trace);
        self.require_rule(Rule::Upgrade, resolution.version == *version, trace);
        self.check_effect(response, callee, trace.run, trace);
    }

    /// Checks the order of calls, the module versions and the balances.
    fn check_logs(&mut self, traces: &Traces) {
        for service in &self.record.services {
            let mut last_sent_lengths = HashMap::new();
            let (mut version, mut balance) = (0, 0);
            for entry in &service.log {
                let sent = traces[&entry.id].sent;
                let amount = sent.and_then(get_transfer).map_or(0, |transfer| transfer.amount);
                match entry.event {
                    Event::Upgraded => version = entry.version,
                    Event::Sent(_) => balance -= amount,
                    Event::Received => {
                        balance += amount;
                        let Some(sent) = sent else { continue };
                        let last_length = last_sent_lengths.insert(sent.service, sent.position.length);
                        self.require_rule(Rule::Order, last_length <= Some(sent.position.length), (last_length, sent));
                    }
                    Event::Resolved(Response::Replied(_) | Response::Failed { has_committed: true }) => continue,
                    Event::Resolved(_) => {
                        balance += amount;
                        continue;
                    }
                    _ => {}
                }
                self.require_rule(Rule::Upgrade, entry.version == version, (&service.name, version, entry));
            }
            self.require_rule(
                Rule::Conservation,
                balance == service.balance,
                (&service.name, balance, service.balance),
            );
        }
        let total: i64 = self.record.services.iter().map(|service| service.balance).sum();
        self.require_rule(Rule::Conservation, total == 0, ("the sum of all balances", total));
    }

    /// Checks that each operation follows every log prefix that any client knew at its start.
    fn check_freshness(&mut self, traces: &Traces) {
        let mut known_prefixes = vec![Vec::new(); self.record.services.len()];
        let mut observed_lengths = Vec::new();
        for operation in &self.record.operations {
            let Some(answer) = operation.answers.iter().min_by_key(|answer| answer.time_us) else { continue };
            if let (OperationKind::Read, Response::Replied(position)) = (operation.kind, answer.response) {
                known_prefixes[operation.service].push((answer.time_us, position.length));
                observed_lengths.push((operation, position.length));
            } else if let Some(run) = traces.get(&operation.id).and_then(|trace| trace.run) {
                observed_lengths.push((operation, run.position.length - 1));
                let calls = (1..ID_STRIDE).map_while(|index| traces.get(&(operation.id + index)));
                let awaited_entries = calls.filter(|it| it.resolved.is_some()).flat_map(|it| [it.run, it.resolved]);
                for occurrence in awaited_entries.flatten().chain([run]) {
                    known_prefixes[occurrence.service].push((answer.time_us, occurrence.position.length));
                }
            }
        }
        for prefixes in &mut known_prefixes {
            prefixes.sort_unstable();
            (1..prefixes.len()).for_each(|index| prefixes[index].1 = prefixes[index].1.max(prefixes[index - 1].1));
        }
        for (operation, length) in observed_lengths {
            let prefixes = &known_prefixes[operation.service];
            let known = prefixes[..prefixes.partition_point(|(time_us, _)| *time_us < operation.start_us)].last();
            self.require_rule(Rule::Freshness, known.is_none_or(|known| length >= known.1), (operation, length, known));
        }
    }

    fn check_faults(&mut self) {
        let Record { services, operations, outages, recoveries, .. } = self.record;
        for outage in outages {
            let mut idle_groups: Vec<_> = services.iter().map(|service| service.group).collect();
            idle_groups.retain(|group| *group != outage.group);
            for operation in operations.iter().filter(|operation| operation.start_us > outage.start_us) {
                let group = services[operation.service].group;
                if operation.answers.iter().any(|answer| answer.time_us < outage.end_us) {
                    self.require_rule(Rule::Quorum, group != outage.group, (outage, operation));
                    idle_groups.retain(|idle_group| *idle_group != group || operation.kind == OperationKind::Read);
                }
            }
            self.require_rule(Rule::Isolation, idle_groups.is_empty(), (outage, &idle_groups));
        }
        for recovery in recoveries {
            self.require_rule(Rule::CatchUp, recovery.serving_height >= recovery.acknowledged_height, recovery);
        }
    }
}

fn get_transfer(occurrence: Occurrence<'_>) -> Option<&Transfer> {
    if let Event::Sent(transfer) = &occurrence.entry.event { Some(transfer) } else { None }
}

fn is_response_of(behavior: Behavior, response: Response) -> bool {
    match behavior {
        Behavior::Reply | Behavior::ReplyAfterSleep => matches!(response, Response::Replied(_)),
        Behavior::ReturnError => response == Response::ReturnedError,
        Behavior::Trap => response == Response::Failed { has_committed: false },
        Behavior::TrapAfterSleep => response == Response::Failed { has_committed: true },
    }
}
