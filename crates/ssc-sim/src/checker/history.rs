//! Checks what the clients saw against the final journals of all services.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::{CallOutcome, EventBatch, RejectionReason, RequestOutcome};

use super::events::{check_events, decode_grant};
use super::exports::check_exports;
use super::idempotency::check_idempotency;
use super::pauses::check_pauses;
use super::{Property, Violation, require};
use crate::anonymous_updates::{DUPLICATE_REPLY, Forgeries};
use crate::client::Record;
use crate::guest::{
    Delivery, Entry, EntryKind, Invocation, InvocationId, ServiceIndex, decode_entries, decode_reply_words,
    decode_tail_results, decode_words, is_reply_of,
};
use crate::workload::Operation;

/// The evidence of a finished run.
#[derive(Clone, Default)]
pub struct History {
    pub records: Vec<Record>,
    /// By permanent service, read after all streams have drained. Transient services have none.
    pub journals: Vec<Vec<Entry>>,
    pub live_batches: Vec<(ServiceIndex, EventBatch)>,
    pub max_retained_event_count: u64,
    pub forgeries: Forgeries,
    pub closed_groups: Vec<ssc_types::GroupId>,
    pub has_upgrade: bool,
}

/// The service and the index of a journal entry.
type EntryLocation = (ServiceIndex, usize);

struct HistoryChecker<'a> {
    journals: &'a [Vec<Entry>],
    forgeries: &'a Forgeries,
    /// The entries that no planned invocation has explained yet.
    unexplained: BTreeMap<(InvocationId, EntryKind), EntryLocation>,
    /// By service: times at which a client knew that the journal had at least a certain length.
    known_lengths: Vec<Vec<(Duration, usize)>>,
    /// By (caller, callee): the index of each call in the caller's journal, and of its start in the callee's.
    call_indices: BTreeMap<(ServiceIndex, ServiceIndex), Vec<(usize, usize)>>,
    /// The accepted tail calls of permanent services, each with the index of its start.
    tail_calls: BTreeMap<InvocationId, Option<usize>>,
}

/// Checks all properties that clients can observe.
pub fn check_history(history @ History { records, journals, .. }: &History) -> Result<(), Violation> {
    let keyed_updates = check_idempotency(history)?;
    let mut checker = HistoryChecker::new(history)?;
    let updates = records.iter().filter(|record| matches!(record.operation, Operation::Update { .. }));
    for record in updates.chain(keyed_updates) {
        if let Some(invocation) = record.operation.get_invocation()
            && invocation.service < journals.len()
        {
            checker.check_update(record, invocation)?;
        }
    }
    let unexplained = &checker.unexplained;
    require!(unexplained.is_empty(), Property::ExactlyOnce, "no accepted call explains the entries {unexplained:?}");
    for (services, indices) in &mut checker.call_indices {
        indices.sort_unstable();
        let is_ordered = indices.is_sorted_by_key(|&(_, start_index)| start_index);
        require!(is_ordered, Property::Order, "the calls between services {services:?} have the indices {indices:?}");
    }
    check_events(history)?;
    checker.check_reads(records, check_exports(history)?)?;
    check_pauses(history)?;
    super::local_steps::check_rows(records)?;
    super::devices::check_devices(records)?;
    crate::moves::check_moves(history)?;
    let total: i32 = journals.iter().filter_map(|journal| journal.last()).map(|entry| entry.balance).sum();
    require!(total == 0, Property::Conservation, "the balances add up to {total}");
    Ok(())
}

/// Checks what holds also while operations and calls are open: nothing has run twice, each answered update has run if and only if
/// its outcome says so, and the answered reads were fresh and durable.
pub fn check_unfinished_history(history: &History) -> Result<(), Violation> {
    let mut history = history.clone();
    history.records.retain(|record| record.completion.is_some());
    check_idempotency(&history)?;
    let mut checker = HistoryChecker::new(&history)?;
    for record in &history.records {
        if let Operation::Update { invocation, .. } = &record.operation
            && !checker.is_transient(invocation)
        {
            // The journals are read at different times, so those of its callees may lack their entries.
            checker.check_start(record, invocation, |checker, known_time| {
                Ok(checker.take_entry(invocation.service, invocation.id, EntryKind::Started, known_time))
            })?;
        }
    }
    checker.check_reads(&history.records, Vec::new())?;
    super::local_steps::check_rows(&history.records)
}

impl<'a> HistoryChecker<'a> {
    fn new(History { journals, forgeries, .. }: &'a History) -> Result<Self, Violation> {
        let mut unexplained = BTreeMap::new();
        for (service, journal) in journals.iter().enumerate() {
            for (index, entry) in journal.iter().enumerate() {
                let previous = unexplained.insert((entry.id, entry.kind), (service, index));
                require!(
                    previous.is_none() || entry.kind == EntryKind::Repeated,
                    Property::ExactlyOnce,
                    "{entry:?} occurs twice"
                );
            }
        }
        let (known_lengths, (call_indices, tail_calls)) = (vec![Vec::new(); journals.len()], Default::default());
        Ok(Self { journals, forgeries, unexplained, known_lengths, call_indices, tail_calls })
    }
}

impl HistoryChecker<'_> {
    /// Returns the index of an entry in the journal of `service`, which a client knew to exist from `known_time` on.
    fn take_entry(
        &mut self,
        service: ServiceIndex,
        id: InvocationId,
        kind: EntryKind,
        known_time: Option<Duration>,
    ) -> Option<usize> {
        let &(_, index) = self.unexplained.get(&(id, kind)).filter(|location| location.0 == service)?;
        self.unexplained.remove(&(id, kind));
        self.known_lengths[service].extend(known_time.map(|time| (time, index + 1)));
        Some(index)
    }

    fn check_update(&mut self, record: &Record, invocation: &Invocation) -> Result<(), Violation> {
        self.check_start(record, invocation, |checker, known_time| checker.check_invocation(invocation, known_time))?;
        match record.get_reply().filter(|reply| !(invocation.is_anonymous && **reply == DUPLICATE_REPLY)) {
            Some(value) => self.check_tail_results(invocation, &decode_tail_results(value)),
            None => Ok(()),
        }
    }

    /// Checks that the outcome of `record` agrees with the index of its start, which `take_start` returns.
    fn check_start(
        &mut self,
        record: &Record,
        invocation: &Invocation,
        take_start: impl FnOnce(&mut Self, Option<Duration>) -> Result<Option<usize>, Violation>,
    ) -> Result<(), Violation> {
        let (id, (outcome, time)) = (invocation.id, record.completion.as_ref().expect("all operations are answered"));
        let is_duplicate = invocation.is_anonymous && record.get_reply().is_some_and(|reply| reply == DUPLICATE_REPLY);
        let known_time = record.get_reply().filter(|_| !is_duplicate).map(|_| *time);
        let start_index = take_start(self, known_time)?;
        let has_not_run = *outcome == RequestOutcome::Expired || record.is_rejected_for(RejectionReason::ServicePaused);
        self.take_entry(invocation.service, id, EntryKind::Repeated, None);
        let entries = self.journals[invocation.service].iter();
        let repeat_count = entries.filter(|entry| (entry.id, entry.kind) == (id, EntryKind::Repeated)).count();
        let (run_count, forgery_count) =
            (usize::from(start_index.is_some()) + repeat_count, self.forgeries.count_forgeries(id));
        require!(
            run_count <= usize::from(!has_not_run) + forgery_count && (repeat_count > 0 || !is_duplicate),
            Property::ExactlyOnce,
            "update {id} has the outcome {outcome:?}, {run_count} runs and {forgery_count} forgeries"
        );
        match outcome {
            _ if is_duplicate || has_not_run => {}
            RequestOutcome::Completed(CallOutcome::Replied(value)) => {
                let is_kept = start_index.is_some_and(|index| is_reply_of(value, invocation, index));
                require!(
                    is_kept,
                    Property::Durability,
                    "update {id} replied {:?}, and has index {start_index:?}",
                    decode_reply_words(value)
                );
            }
            RequestOutcome::Unknown(_) => {}
            RequestOutcome::Completed(CallOutcome::Failed(failure))
                if invocation.should_trap && !failure.has_committed => {}
            _ => {
                let message = format!("update {id} has the outcome {outcome:?} and index {start_index:?}");
                return Err(Violation { property: Property::ExactlyOnce, message });
            }
        }
        Ok(())
    }

    /// Checks the calls of `invocation` if it has committed, and then returns the index of its start.
    fn check_invocation(
        &mut self,
        invocation: &Invocation,
        known_time: Option<Duration>,
    ) -> Result<Option<usize>, Violation> {
        let Some(index) = self.take_entry(invocation.service, invocation.id, EntryKind::Started, known_time) else {
            return Ok(None);
        };
        let may_commit = !invocation.should_trap && !invocation.has_unknown_method;
        require!(may_commit, Property::ExactlyOnce, "invocation {} committed although it cannot", invocation.id);
        invocation.calls.iter().try_for_each(|call| self.check_call(invocation.service, call, known_time))?;
        Ok(Some(index))
    }

    fn check_call(
        &mut self,
        caller: ServiceIndex,
        call: &Invocation,
        known_time: Option<Duration>,
    ) -> Result<(), Violation> {
        let id = call.id;
        let is_awaited = matches!(call.delivery, Delivery::Awaited | Delivery::Tail);
        let start_index = self.check_invocation(call, known_time.filter(|_| is_awaited))?;
        let Some(call_index) = self.take_entry(caller, id, EntryKind::Accepted, known_time) else {
            let is_refused = self.take_entry(caller, id, EntryKind::Refused, known_time).is_some();
            require!(
                is_refused && start_index.is_none(),
                Property::Backpressure,
                "call {id} was not accepted; index {start_index:?}"
            );
            return Ok(());
        };
        if let Some(index) = start_index.filter(|_| call.delivery != Delivery::Timer) {
            self.call_indices.entry((caller, call.service)).or_default().push((call_index, index));
        }
        let must_commit = !call.may_be_rejected() && !self.is_transient(call) && !call.should_trap;
        require!(start_index.is_some() || !must_commit, Property::Backpressure, "accepted call {id} never ran");
        if call.delivery == Delivery::Tail {
            self.tail_calls.insert(id, start_index);
        }
        if call.delivery != Delivery::Awaited {
            return Ok(());
        }
        let responses = self.take_responses(caller, id, known_time);
        self.check_responses(call, start_index, &responses)?;
        if responses[0].kind != EntryKind::Replied {
            return Ok(());
        }
        let tail_calls = std::iter::successors(call.get_tail_call(), |call| call.get_tail_call());
        let results = Vec::from_iter(tail_calls.flat_map(|call| self.take_responses(caller, call.id, known_time)));
        self.check_tail_results(call, &results)
    }

    fn is_transient(&self, invocation: &Invocation) -> bool {
        invocation.service >= self.journals.len()
    }

    /// Returns the outcomes of the call `id` in the journal of `service`.
    fn take_responses(&mut self, service: ServiceIndex, id: InvocationId, known_time: Option<Duration>) -> Vec<Entry> {
        [EntryKind::Replied, EntryKind::Rejected, EntryKind::Failed]
            .into_iter()
            .filter_map(|kind| {
                self.take_entry(service, id, kind, known_time).map(|index| self.journals[service][index])
            })
            .collect()
    }

    /// Checks that the `results` within the reply of `invocation` are the outcomes of its chain of accepted tail calls.
    fn check_tail_results(&self, invocation: &Invocation, results: &[Entry]) -> Result<(), Violation> {
        // No journal tells whether the call of a transient service was refused.
        let is_accepted = |call: &&Invocation| {
            self.tail_calls.contains_key(&call.id) || (self.is_transient(invocation) && !results.is_empty())
        };
        let mut remaining_results = results;
        if let Some(call) = invocation.get_tail_call().filter(is_accepted) {
            let responses;
            (responses, remaining_results) =
                results.split_at(results.iter().take_while(|result| result.id == call.id).count());
            self.check_responses(call, self.tail_calls.get(&call.id).copied().flatten(), responses)?;
            if responses[0].kind == EntryKind::Replied {
                return self.check_tail_results(call, remaining_results);
            }
        }
        require!(
            remaining_results.is_empty(),
            Property::ExactlyOnce,
            "no tail call of invocation {} explains the results {remaining_results:?}",
            invocation.id
        );
        Ok(())
    }

    /// Checks that the accepted `call` has exactly one response, which agrees with the index of its start.
    fn check_responses(
        &self,
        call: &Invocation,
        start_index: Option<usize>,
        responses: &[Entry],
    ) -> Result<(), Violation> {
        let (id, is_transient) = (call.id, self.is_transient(call));
        let may_be_rejected = call.may_be_rejected() || is_transient;
        let is_valid = match responses[..] {
            [Entry { kind: EntryKind::Replied, replier, .. }] => {
                (start_index.is_some() || is_transient) && replier == id
            }
            [Entry { kind: EntryKind::Rejected, .. }] => start_index.is_none() && may_be_rejected,
            [Entry { kind: EntryKind::Failed, .. }] => (call.should_trap || is_transient) && !call.has_unknown_method,
            _ => false,
        };
        require!(
            is_valid,
            Property::ExactlyOnce,
            "call {id} with index {start_index:?} has the responses {responses:?}"
        );
        Ok(())
    }

    /// `reads` are further operations that have seen the length of a journal.
    fn check_reads<'a>(
        &mut self,
        records: &'a [Record],
        mut reads: Vec<(&'a Record, ServiceIndex, usize)>,
    ) -> Result<(), Violation> {
        for record in records {
            if let Operation::Subscribe { service, .. } = record.operation {
                let grant = decode_grant(record)?;
                reads.extend(grant.lease_end.map(|_| (record, service, grant.backlog.get_end_index() as usize)));
            }
            let Operation::Read(service) = record.operation else { continue };
            let (value, completion) = (record.get_reply().filter(|value| value.len() == 20), &record.completion);
            let Some(value) = value else {
                return Err(Violation {
                    property: Property::FreshReads,
                    message: format!("a read has the outcome {completion:?}"),
                });
            };
            let (length, last_entry) = (decode_words(value)[0] as usize, decode_entries(&value[4..])[0]);
            let is_kept = length == 0 || self.journals[service].get(length - 1) == Some(&last_entry);
            require!(
                is_kept,
                Property::Durability,
                "a read of service {service} saw {last_entry:?} at length {length}"
            );
            reads.push((record, service, length));
        }
        for &(record, service, length) in &reads {
            self.known_lengths[service].push((record.get_end_time(), length));
        }
        for (&Record { start_time, .. }, service, length) in reads {
            let known_lengths = self.known_lengths[service].iter().filter(|(time, _)| *time < start_time);
            let expected = known_lengths.map(|&(_, length)| length).max().unwrap_or(0);
            require!(
                length >= expected,
                Property::FreshReads,
                "the read of service {service} at {start_time:?} saw {length} entries; expected at least {expected}"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a history in which update 1 of service 0 sends calls 2 and 3 to service 1, which is then read.
    fn build_history() -> History {
        use EntryKind::*;
        let calls = [2, 3].map(|id| Invocation { id, service: 1, amount: 5, ..Invocation::default() }).to_vec();
        let update =
            Operation::Update { invocation: Invocation { id: 1, calls, ..Invocation::default() }, must_run: false };
        let build_record = |operation, start_s, words: &[u32]| {
            let head: &[u8] = if let Operation::Update { .. } = operation { b"\x58\x08" } else { b"" };
            let value = [head, &crate::guest::encode_words(words)].concat().into();
            let completion =
                Some((RequestOutcome::Completed(CallOutcome::Replied(value)), Duration::from_secs(start_s + 1)));
            let start_time = Duration::from_secs(start_s);
            Record { operation, group: Default::default(), first_start_time: start_time, start_time, completion }
        };
        let build_entry =
            |(kind, id, balance)| Entry { kind, id, replier: if kind == Replied { id } else { 0 }, balance };
        let caller_journal =
            [(Started, 1, 0), (Accepted, 2, -5), (Accepted, 3, -10), (Replied, 2, -10), (Replied, 3, -10)];
        History {
            records: vec![build_record(update, 0, &[1, 0]), build_record(Operation::Read(1), 2, &[2, 0, 3, 0, 10])],
            journals: vec![
                caller_journal.map(build_entry).to_vec(),
                [(Started, 2, 5), (Started, 3, 10)].map(build_entry).to_vec(),
            ],
            ..History::default()
        }
    }

    #[test]
    fn each_kind_of_wrong_history_is_detected() {
        assert_eq!(check_history(&build_history()), Ok(()));
        let check_corrupted = |corrupt: fn(&mut History)| {
            let mut history = build_history();
            corrupt(&mut history);
            check_history(&history).unwrap_err().property
        };
        assert_eq!(check_corrupted(|history| history.journals = vec![Vec::new(); 2]), Property::Durability);
        assert_eq!(check_corrupted(|history| history.journals[1].extend_from_within(..1)), Property::ExactlyOnce);
        assert_eq!(check_corrupted(|history| history.journals[0].truncate(4)), Property::ExactlyOnce);
        assert_eq!(check_corrupted(|history| history.journals[0][3].kind = EntryKind::Rejected), Property::ExactlyOnce);
        assert_eq!(check_corrupted(|history| history.journals[0][3].replier = 3), Property::ExactlyOnce);
        assert_eq!(check_corrupted(|history| history.journals[0][1].kind = EntryKind::Refused), Property::Backpressure);
        assert_eq!(check_corrupted(|history| history.journals[1].truncate(1)), Property::Backpressure);
        assert_eq!(check_corrupted(|history| history.journals[1].swap(0, 1)), Property::Order);
        assert_eq!(check_corrupted(|history| history.journals[0][4].balance = -5), Property::Conservation);
        let repeat_update = |history: &mut History| {
            let entry = Entry { kind: EntryKind::Repeated, id: 1, replier: 0, balance: -10 };
            history.journals[0].push(entry);
        };
        assert_eq!(check_corrupted(repeat_update), Property::ExactlyOnce);
        let expire_update =
            |history: &mut History| history.records[0].completion = Some((RequestOutcome::Expired, Duration::ZERO));
        assert_eq!(check_corrupted(expire_update), Property::ExactlyOnce);
        let make_read_stale = |history: &mut History| {
            let outcome = RequestOutcome::Completed(CallOutcome::Replied(vec![0; 20].into()));
            history.records[1].completion = Some((outcome, Duration::from_secs(3)));
        };
        assert_eq!(check_corrupted(make_read_stale), Property::FreshReads);
    }
}
