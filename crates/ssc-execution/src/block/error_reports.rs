//! Counts and logs the errors that no caller may see: refusals, discarded responses and failed timers.
//!
//! A block collects them and writes once per service, so an overload adds few writes. Without an error, nothing is stored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, CallOutcome, ErrorCounts, ServiceName, StateError, StateWrite, Timestamp, codec};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::calls::invocation::{SlotState, Slots};
use crate::calls::invocation_table::build_blob_key;
use crate::guest::log_buffer::LogBuffer;
use crate::guest::refusals::Refusals;
use crate::guest::tail_reply::{ERROR_PREFIX, find_tail_error, is_refused_tail_call};
use crate::lifecycle::load_cached_schema;
use crate::resources::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::scheduler::task::InvocationKey;
use crate::state::keys::{Table, decode_record, read_record, read_required};

/// The part of a message or an error reply that is logged, and that the response to a one-way call carries.
const MAX_CAUSE_BYTES: usize = 256;
/// The distinct causes that a block logs per service and kind.
const MAX_CAUSE_COUNT: usize = 8;
/// A stored response up to this size is always read. The message of a panic is shorter.
const MAX_SMALL_RESPONSE_BYTES: u64 = 2048;
/// A service may handle its refusals, so they must not displace its own lines from the log.
const REFUSAL_LOG_INTERVAL_MS: u64 = 1000;

/// Selects a field of [`ErrorCounts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ErrorKind {
    Refusal,
    DiscardedRefusal,
    DiscardedError,
    FailedTimer,
}

/// The number of errors per kind and cause.
type Causes = BTreeMap<ErrorKind, BTreeMap<String, u64>>;

/// The errors of a block, by service ID.
#[derive(Debug, Default)]
pub struct ErrorReports(BTreeMap<u64, (ServiceName, Causes)>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ErrorRecord {
    counts: ErrorCounts,
    refusal_log_time: Timestamp,
}

/// Removes all from `outcome` that [`describe_error`] does not read.
pub fn truncate_outcome(outcome: &mut CallOutcome) {
    let truncate_text = |text: &mut String| text.truncate(text.floor_char_boundary(MAX_CAUSE_BYTES));
    match outcome {
        CallOutcome::Replied(value) if value.starts_with(ERROR_PREFIX) => value.truncate(MAX_CAUSE_BYTES),
        CallOutcome::Replied(value) => *value = Bytes::new(),
        CallOutcome::Rejected(rejection) => truncate_text(&mut rejection.message),
        CallOutcome::Failed(failure) => truncate_text(&mut failure.message),
    }
}

/// Returns the cause of a rejection, a failure or an error reply.
pub fn describe_error(outcome: &CallOutcome) -> Option<String> {
    let (kind, message) = match outcome {
        CallOutcome::Replied(value) => return value.strip_prefix(ERROR_PREFIX).map(describe_error_reply),
        CallOutcome::Rejected(rejection) => ("rejected", &rejection.message),
        CallOutcome::Failed(failure) => ("failed", &failure.message),
    };
    Some(format!("{kind}: {}", &message[..message.floor_char_boundary(MAX_CAUSE_BYTES)]))
}

/// Like [`describe_error`], and also finds the error of a tail call within a reply.
pub fn describe_discarded_error(outcome: &CallOutcome) -> Option<String> {
    describe_error(outcome).or_else(|| describe_tail_error(outcome, usize::MAX))
}

fn describe_tail_error(outcome: &CallOutcome, max_count: usize) -> Option<String> {
    let CallOutcome::Replied(reply) = outcome else { return None };
    find_tail_error(reply, max_count).map(|error| format!("its tail call {}", describe_error_reply(error)))
}

#[cold]
fn describe_error_reply(error: &[u8]) -> String {
    let error = &error[..error.len().min(MAX_CAUSE_BYTES)];
    match minicbor::Decoder::new(error).str() {
        Ok(text) => format!("returned the error {text}"),
        Err(_) => format!("returned the CBOR error {}", error.escape_ascii()),
    }
}

impl BlockContext<'_> {
    /// Adds `count` errors of the service `name` to those of the block.
    #[cold]
    pub fn report_errors(&mut self, name: &ServiceName, service_id: u64, kind: ErrorKind, cause: String, count: u64) {
        let statistics = &mut self.output.statistics;
        match kind {
            // The statistics also count the refusals of discarded transactions.
            ErrorKind::Refusal => {}
            ErrorKind::DiscardedRefusal => statistics.discarded_refusal_count += count,
            ErrorKind::DiscardedError => statistics.discarded_error_count += count,
            ErrorKind::FailedTimer => statistics.failed_timer_count += count,
        }
        let (_, kinds) = self.output.errors.0.entry(service_id).or_insert_with(|| (name.clone(), Causes::new()));
        let causes = kinds.entry(kind).or_default();
        let has_capacity = causes.len() < MAX_CAUSE_COUNT || causes.contains_key(&cause);
        *causes.entry(if has_capacity { cause } else { "other causes".into() }).or_default() += count;
    }

    /// Reports the refusals of a committed transaction.
    pub fn report_refusals(&mut self, name: &ServiceName, service_id: u64, refusals: &Refusals) {
        for (kind, count) in
            [(ErrorKind::Refusal, refusals.count), (ErrorKind::DiscardedRefusal, refusals.discarded_count)]
        {
            if count > 0 {
                let cause = refusals.first_cause.as_deref().unwrap_or("a call was dropped and never sent");
                self.report_errors(name, service_id, kind, cause.into(), count);
            }
        }
    }

    /// Like [`describe_error`], for the run of a scheduled timer. With `has_tail_call`, `outcome` is that of its callee.
    ///
    /// **Invariant:** an error within a reply fails the run only where the reply type of its method declares a `TailCall`.
    pub fn describe_run_error(
        &mut self,
        (module_id, method_index): (u64, u32),
        outcome: &CallOutcome,
        has_tail_call: bool,
    ) -> Result<Option<String>, ExecutionError> {
        let reply = match outcome {
            CallOutcome::Replied(reply) if find_tail_error(reply, usize::MAX).is_some() => reply,
            _ => return Ok(describe_error(outcome)),
        };
        let module_schema = load_cached_schema(self, module_id)?;
        let method = self.modules.load_module(self.tree, module_id)?.1.find_method_name(method_index);
        let Some(schema) = &module_schema.declared else { return Ok(None) };
        let count =
            method.and_then(|name| schema.find_method(name)).map_or(0, |method| schema.count_tail_calls(method.reply));
        let max_count = match schema.has_marks {
            true => count.saturating_sub(has_tail_call.into()),
            // An awaited call can end a plain pair of the same type, so only the likeliest case counts.
            false => count.min((!has_tail_call && is_refused_tail_call(reply)).into()),
        };
        Ok(describe_tail_error(outcome, max_count))
    }

    /// Reports that the invocation of a timer has ended with the error `cause`.
    pub fn report_timer_error(
        &mut self,
        name: &ServiceName,
        service_id: u64,
        (module_id, method_index): (u64, u32),
        cause: &str,
    ) -> Result<(), ExecutionError> {
        let method = self.modules.load_module(self.tree, module_id)?.1.find_method_name(method_index);
        let cause = format!("{}: {cause}", method.unwrap_or_default());
        self.report_errors(name, service_id, ErrorKind::FailedTimer, cause, 1);
        Ok(())
    }

    /// Reports the errors in the responses that a transaction has dropped after they arrived, or left unread at the end
    /// of the invocation. Returns the number of rejections and failures.
    ///
    /// It reads no more large responses than the transaction could have taken itself. Each further one counts as an error.
    pub fn report_unread_responses(
        &mut self,
        name: &ServiceName,
        key: InvocationKey,
        slots: &Slots,
        is_ended: bool,
    ) -> Result<u64, StateError> {
        let (mut failure_count, mut unchecked_count) = (0, 0);
        let mut remaining_bytes = self.registry.limits.max_transaction_fuel / DATA_BYTE_FUEL;
        for slot in slots.entries.iter().filter(|slot| is_ended || slot.is_dropped) {
            let stored_outcome;
            let outcome = match &slot.state {
                SlotState::Outcome(outcome) => outcome,
                SlotState::ShortReply(value) => &CallOutcome::Replied(value.to_vec().into()),
                SlotState::StoredOutcome { bytes } if *bytes > remaining_bytes.max(MAX_SMALL_RESPONSE_BYTES) => {
                    unchecked_count += 1;
                    continue;
                }
                SlotState::StoredOutcome { bytes: bytes @ 1.. } => {
                    remaining_bytes = remaining_bytes.saturating_sub(*bytes);
                    self.charge_fuel(STATE_ENTRY_FUEL + bytes * DATA_BYTE_FUEL);
                    let blob_key = build_blob_key(key, slot.handle);
                    stored_outcome = decode_record(&blob_key, &read_required(self.tree, &blob_key)?)?;
                    &stored_outcome
                }
                _ => continue,
            };
            if let Some(cause) = describe_discarded_error(outcome) {
                failure_count += u64::from(!matches!(outcome, CallOutcome::Replied(_)));
                self.report_errors(name, key.service_id, ErrorKind::DiscardedError, cause, 1);
            }
        }
        if unchecked_count > 0 {
            let cause = "may be an error: the dropped replies exceed max_transaction_fuel bytes, and were not read";
            self.report_errors(name, key.service_id, ErrorKind::DiscardedError, cause.into(), unchecked_count);
        }
        self.output.statistics.failed_one_way_call_count += failure_count;
        Ok(failure_count)
    }

    /// Adds the errors of the block to the counts and the logs of the services that still exist.
    pub fn write_error_reports(&mut self) -> Result<(), StateError> {
        for (service_id, (name, kinds)) in std::mem::take(&mut self.output.errors.0) {
            let (mut record, mut log) = (self.read_error_record(service_id)?, LogBuffer::default());
            for (kind, causes) in kinds {
                let (label, total_count) = match kind {
                    ErrorKind::Refusal => ("refusal", &mut record.counts.refusal_count),
                    ErrorKind::DiscardedRefusal => ("discarded refusal", &mut record.counts.discarded_refusal_count),
                    ErrorKind::DiscardedError => ("discarded error", &mut record.counts.discarded_error_count),
                    ErrorKind::FailedTimer => ("failed timer", &mut record.counts.failed_timer_count),
                };
                *total_count += causes.values().sum::<u64>();
                if kind == ErrorKind::Refusal {
                    let time = self.state.clock.timer_time;
                    if time.get_ms_since(record.refusal_log_time) < REFUSAL_LOG_INTERVAL_MS {
                        continue;
                    }
                    record.refusal_log_time = time;
                }
                for (cause, count) in causes {
                    let line = format!("{label} ({count} now, {total_count} in total): {cause}");
                    self.output.push_log_line(&name, &line);
                    log.push_line(line, true);
                }
            }
            if self.state.services.find_same_service(self.tree, &name, service_id)?.is_some() {
                self.tree.put(&Table::ErrorCounts.build_key(&[service_id]), codec::encode(&record));
                let log_fuel = if log.is_empty() { 0 } else { self.append_log(service_id, log)? };
                self.charge_fuel(STATE_ENTRY_FUEL + log_fuel);
            }
        }
        Ok(())
    }

    pub fn read_error_counts(&self, service_id: u64) -> Result<ErrorCounts, StateError> {
        Ok(self.read_error_record(service_id)?.counts)
    }

    fn read_error_record(&self, service_id: u64) -> Result<ErrorRecord, StateError> {
        Ok(read_record(self.tree, &Table::ErrorCounts.build_key(&[service_id]))?.unwrap_or_default())
    }
}
