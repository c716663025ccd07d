//! Tests the checker: each mutation plants one violation in a copy of a correct record.

use anyhow::{Context, Result, ensure};

use crate::checker::{Rule, check_record};
use crate::record::{Answer, Operation, OperationKind, Record};
use crate::schema::{Behavior, Delivery, Entry, Event, Position, Response};

/// Returns `None` if the record lacks the case that it changes.
type Mutation = fn(&mut Record) -> Option<()>;

const MUTATIONS: &[(&str, Rule, Mutation)] = &[
    ("an acknowledged update is lost", Rule::Durability, |record| {
        let id = find_update(record)?.id;
        record.services.iter_mut().for_each(|service| service.log.retain(|entry| entry.id != id));
        Some(())
    }),
    ("a read returns a fork", Rule::Durability, |record| find_last_read(record).map(|position| position.digest ^= 1)),
    ("a request runs twice", Rule::AtMostOnce, |record| duplicate_entry(record, |event| *event == Event::Started)),
    ("a call runs twice", Rule::AtMostOnce, |record| duplicate_entry(record, |event| *event == Event::Received)),
    ("a timer fires twice", Rule::AtMostOnce, |record| duplicate_entry(record, |event| *event == Event::TimerFired)),
    ("a call has two responses", Rule::OneResponse, |record| duplicate_entry(record, is_reply)),
    ("a call has no response", Rule::OneResponse, |record| find_entry(record, is_reply).map(|entry| entry.id = 0)),
    ("a one-way call is dropped", Rule::OneResponse, |record| {
        let id = find_entry(record, |event| matches!(event, Event::Sent(it) if it.delivery == Delivery::OneWay))?.id;
        let mut entries = record.services.iter_mut().flat_map(|service| &mut service.log);
        entries.find(|entry| entry.id == id && entry.event == Event::Received).map(|entry| entry.id = 0)
    }),
    ("a request has two outcomes", Rule::OneResponse, |record| {
        let answers = &mut find_update(record)?.answers;
        answers.push(Answer { response: Response::Expired, ..answers[0] });
        Some(())
    }),
    ("an expired request ran", Rule::NeverRan, |record| {
        find_update(record).map(|operation| operation.answers[0].response = Response::Expired)
    }),
    ("a rejected call ran", Rule::NeverRan, |record| {
        find_entry(record, is_reply).map(|entry| entry.event = Event::Resolved(Response::Rejected))
    }),
    ("a refused call ran", Rule::NeverRan, |record| {
        let refused = find_entry(record, |event| *event == Event::Refused)?.clone();
        record.services[0].log.push(Entry { event: Event::Received, ..refused });
        Some(())
    }),
    ("load rejects a request", Rule::CorrectResponse, |record| {
        find_update(record).map(|operation| operation.answers[0].response = Response::Rejected)
    }),
    ("a call overtakes another", Rule::Order, |record| {
        let mut pairs = record.services.iter().enumerate().flat_map(|(service, it)| {
            it.log.windows(2).enumerate().map(move |(index, pair)| (service, index, &pair[0], &pair[1]))
        });
        let (service, index, ..) =
            pairs.find(|(.., a, b)| a.event == Event::Received && b.event == Event::Received && a.id + 1 == b.id)?;
        record.services[service].log.swap(index, index + 1);
        Some(())
    }),
    ("a read is stale", Rule::Freshness, |record| {
        find_last_read(record).map(|position| *position = Position::default())
    }),
    ("money appears", Rule::Conservation, |record| record.services.first_mut().map(|service| service.balance += 1)),
    ("a group commits without quorum", Rule::Quorum, |record| {
        record.outages.first_mut().map(|it| it.end_us = u64::MAX)
    }),
    ("an outage stops other groups", Rule::Isolation, |record| {
        record.outages.first_mut().map(|it| it.end_us = it.start_us)
    }),
    ("a replica serves old state", Rule::CatchUp, |record| {
        record.recoveries.first_mut().map(|it| it.serving_height = 0)
    }),
    ("an invocation resumes on a new module", Rule::Upgrade, |record| {
        find_entry(record, is_reply).map(|it| it.version += 1)
    }),
    ("an upgrade has no effect", Rule::Upgrade, |record| {
        find_entry(record, |event| *event == Event::Upgraded).map(|entry| entry.version += 1)
    }),
];

/// Returns the number of mutations, or an error if the checker misses one.
pub fn check_planted_violations(record: &Record) -> Result<usize> {
    for (name, rule, mutate_record) in MUTATIONS {
        let mut copy = record.clone();
        mutate_record(&mut copy).with_context(|| format!("the record has no case in which to plant {name:?}"))?;
        let is_caught = check_record(&copy).iter().any(|violation| violation.rule == *rule);
        ensure!(is_caught, "the rule {rule:?} missed the planted violation {name:?}");
    }
    Ok(MUTATIONS.len())
}

fn is_reply(event: &Event) -> bool {
    matches!(event, Event::Resolved(Response::Replied(_)))
}

fn find_entry(record: &mut Record, predicate: fn(&Event) -> bool) -> Option<&mut Entry> {
    record.services.iter_mut().flat_map(|service| &mut service.log).find(|entry| predicate(&entry.event))
}

fn duplicate_entry(record: &mut Record, predicate: fn(&Event) -> bool) -> Option<()> {
    let entry = find_entry(record, predicate)?.clone();
    record.services[0].log.push(entry);
    Some(())
}

fn find_update(record: &mut Record) -> Option<&mut Operation> {
    let mut updates = record.operations.iter_mut().filter(|it| it.kind == OperationKind::Update(Behavior::Reply));
    updates.find(|operation| operation.answers[0].response != Response::Expired)
}

fn find_last_read(record: &mut Record) -> Option<&mut Position> {
    let mut reads = record.operations.iter_mut().rev().filter(|operation| operation.kind == OperationKind::Read);
    reads.find_map(
        |read| if let Response::Replied(position) = &mut read.answers[0].response { Some(position) } else { None },
    )
}
