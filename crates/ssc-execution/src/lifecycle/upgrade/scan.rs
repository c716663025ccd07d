//! Checks all entries of the retyped fields and all pending arguments, over several blocks, while the service runs.
//!
//! Each transaction of the service passes its writes, timers and own calls to [`Scan::check_transaction`], so one pass over the keys that
//! existed at the start suffices. Queued calls are read from bookmarks, and only a step that reaches their end completes the scan.
//! The review of the service's calls to itself also ends once the queue has only those that a transaction has passed.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, CallOutcome, Direction, MethodName, ServiceName, StateError, StateRead};
use ssc_value::schema::StepBudget;

use super::checks::{CheckResult, ModulePair};
use super::plan::{FieldScan, ScanFindings};
use super::reencoding::MAX_STEP_ITEM_BYTES;
use super::review::Review;
use crate::guest::host::NewCall;
use crate::resources::cost::{DATA_BYTE_FUEL, SCHEMA_STEP_FUEL, STATE_ENTRY_FUEL};
use crate::scheduler::lane::{LaneBookmark, LaneCursor};
use crate::scheduler::task::Task;
use crate::scheduler::timers::MethodTimer;
use crate::state::erasure::find_stored_tombstone;
use crate::state::keys::{Key, Table, build_storage_key, build_storage_prefix, join_key, scan_records};

/// The progress and the result of a scan.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Scan {
    fields: Vec<FieldScan>,
    /// The sorted methods whose pending arguments can change.
    methods: Vec<MethodName>,
    may_hide: bool,
    /// The index of the current field. The timers follow the last one.
    range_index: usize,
    /// The next key of the current range, and its exclusive end.
    remaining_range: Option<(Bytes, Bytes)>,
    /// The last checked call of each lane.
    bookmarks: Vec<LaneBookmark>,
    pub checked_call_count: u64,
    pub findings: ScanFindings,
    /// The outcome of the upgrade after the first mismatch.
    pub refusal: Option<CallOutcome>,
    /// It follows the record of the upgrade, unless protocol version 4 has written that.
    #[serde(skip)]
    pub review: Review,
}

/// The fuel of one step. It starts no check once `used_fuel` has reached `max_fuel`, which is not 0.
pub struct ScanFuel {
    pub used_fuel: u64,
    pub max_fuel: u64,
}

impl ScanFuel {
    fn has_fuel(&self) -> bool {
        self.used_fuel < self.max_fuel
    }

    /// Runs and charges the `check` of an entry of `bytes`.
    fn run_check(&mut self, bytes: usize, check: impl FnOnce(&mut StepBudget) -> CheckResult) -> Option<CallOutcome> {
        let mut budget = StepBudget::default();
        let refusal = check(&mut budget).err();
        self.used_fuel += STATE_ENTRY_FUEL + bytes as u64 * DATA_BYTE_FUEL + budget.get_step_count() * SCHEMA_STEP_FUEL;
        refusal
    }
}

/// Returns the first key of the storage field `prefix` in the state tree, and the exclusive end of its keys.
pub fn build_field_range(service_id: u64, prefix: &str) -> (Key, Key) {
    let start = join_key(&build_storage_prefix(service_id), prefix.as_bytes());
    let end = join_key(&start, &[0xff; ssc_runtime::MAX_KEY_BYTES + 1]);
    (start, end)
}

fn find_last_key(state: &impl StateRead, (start, end): &(Key, Key)) -> Result<Option<Key>, StateError> {
    let mut last_key = None;
    state.scan(start, end, Direction::Reverse, &mut |key, _| {
        last_key = Some(Key::from_slice(key));
        ControlFlow::Break(())
    })?;
    Ok(last_key)
}

impl Scan {
    pub fn new(fields: Vec<FieldScan>, methods: Vec<MethodName>, may_hide: bool, review: Review) -> Self {
        Self { fields, methods, may_hide, review, ..Self::default() }
    }

    /// Returns whether [`Self::check_transaction`] can have an effect.
    pub fn checks_transactions(&self) -> bool {
        self.refusal.is_none() && (!self.fields.is_empty() || self.checks_arguments())
    }

    fn checks_arguments(&self) -> bool {
        !self.methods.is_empty() || self.review.has_encoded_parameters
    }

    /// Checks further entries, timers and queued calls. Returns whether none remains or one has mismatched.
    pub fn run_step(
        &mut self,
        state: &impl StateRead,
        modules: ModulePair,
        (name, service_id): (&ServiceName, u64),
        open_cursors: impl FnOnce() -> Vec<LaneCursor>,
        fuel: &mut ScanFuel,
    ) -> Result<bool, StateError> {
        let range_count = self.fields.len() + usize::from(self.checks_arguments());
        while self.refusal.is_none() && self.range_index < range_count {
            if !fuel.has_fuel() || self.review.encoded_bytes >= MAX_STEP_ITEM_BYTES {
                return Ok(false);
            }
            self.check_range(state, modules, service_id, fuel)?;
        }
        Ok(self.refusal.is_some()
            || !self.checks_arguments()
            || (self.methods.is_empty() && self.review.has_reviewed_own_calls)
            || self.check_calls(state, modules, name, open_cursors(), fuel)?)
    }

    fn check_range(
        &mut self,
        state: &impl StateRead,
        modules: ModulePair,
        service_id: u64,
        fuel: &mut ScanFuel,
    ) -> Result<(), StateError> {
        let field = self.fields.get(self.range_index);
        if self.remaining_range.is_none() {
            let range = match field {
                Some(field) => build_field_range(service_id, &field.prefix),
                None => (Table::MethodTimer.build_key(&[service_id]), Table::MethodTimer.build_key(&[service_id + 1])),
            };
            fuel.used_fuel += STATE_ENTRY_FUEL;
            // A fixed end lets the scan finish although the service appends faster.
            self.remaining_range = find_last_key(state, &range)?
                .map(|key| (range.0.to_vec().into(), join_key(&key, &[0]).to_vec().into()));
        }
        if let Some((start, end)) = self.remaining_range.take() {
            let prefix_length = build_storage_prefix(service_id).len();
            scan_records(state, &start, &end, |key, value| {
                if !fuel.has_fuel() || self.review.encoded_bytes >= MAX_STEP_ITEM_BYTES {
                    self.remaining_range = Some((Bytes::copy_from_slice(key), end.clone()));
                    return Ok(false);
                }
                let (entry, sample_count) = ((&key[prefix_length.min(key.len())..], value), self.review.samples.len());
                self.refusal = match field {
                    Some(field) => {
                        fuel.used_fuel += self.review.review_entry(modules, &field.prefix, entry) * SCHEMA_STEP_FUEL;
                        fuel.run_check(value.len(), |budget| {
                            modules.check_entry(field, entry, self.may_hide, &mut self.findings, budget)
                        })
                    }
                    None => {
                        let timer = MethodTimer::decode(key, value)?;
                        fuel.used_fuel += self.review.review_argument(modules, true, (&timer.method, &timer.argument))
                            * SCHEMA_STEP_FUEL;
                        fuel.run_check(value.len(), |budget| check_timer(modules, &self.methods, &timer, budget))
                    }
                };
                if (self.refusal.is_some() || self.review.samples.len() > sample_count)
                    && field.is_some()
                    && let Some(tombstone) = find_stored_tombstone(state, service_id, key)?
                {
                    self.review.samples.truncate(sample_count);
                    let next_key = Bytes::copy_from_slice(&build_storage_key(service_id, &tombstone.end));
                    (self.refusal, self.remaining_range) = (None, (next_key < end).then(|| (next_key, end.clone())));
                    return Ok(false);
                }
                Ok(self.refusal.is_none())
            })?;
        }
        self.range_index += usize::from(self.remaining_range.is_none());
        Ok(())
    }

    fn check_calls(
        &mut self,
        state: &impl StateRead,
        modules: ModulePair,
        name: &ServiceName,
        cursors: Vec<LaneCursor>,
        fuel: &mut ScanFuel,
    ) -> Result<bool, StateError> {
        let (previous_bookmarks, mut is_complete) = (std::mem::take(&mut self.bookmarks), true);
        for mut cursor in cursors {
            cursor.seek_bookmark(state, &previous_bookmarks)?;
            // The lone call of a lane gets no bookmark, so a later step would not get further.
            while self.refusal.is_none()
                && ((fuel.has_fuel() && self.review.encoded_bytes < MAX_STEP_ITEM_BYTES) || cursor.has_one_task())
                && let Some(Task::Call(call)) = cursor.read_task(state)?
            {
                self.checked_call_count += 1;
                let payload = (&call.payload.method, &call.payload.argument[..]);
                let needs_own_review = call.caller == *name && !self.review.has_reviewed_own_calls;
                fuel.used_fuel += self.review.review_argument(modules, needs_own_review, payload) * SCHEMA_STEP_FUEL;
                self.refusal = fuel.run_check(payload.1.len(), |budget| {
                    modules.check_pending_argument(
                        &self.methods,
                        ("queued call", call.caller == *name),
                        payload,
                        budget,
                    )
                });
            }
            is_complete &= cursor.is_at_end();
            self.bookmarks.extend(cursor.get_bookmark());
        }
        Ok(is_complete || self.refusal.is_some())
    }

    /// Checks the `writes`, the new `timers` and the `own_calls` of a transaction that commits. Returns the fuel of that.
    ///
    /// Each call comes with whether the commit appends it to the queue of the service.
    pub fn check_transaction<'a, 'b>(
        &mut self,
        modules: ModulePair,
        mut writes: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        mut timers: impl Iterator<Item = &'b MethodTimer>,
        own_calls: impl Iterator<Item = (&'b NewCall, bool)>,
    ) -> u64 {
        let (budget, mut review_step_count) = (&mut StepBudget::default(), 0);
        let result = writes.try_for_each(|entry @ (key, _)| {
            let end_index = self.fields.partition_point(|field| field.prefix.as_bytes() <= key);
            let field = self.fields[..end_index].last().filter(|field| key.starts_with(field.prefix.as_bytes()));
            field.map_or(Ok(()), |field| {
                review_step_count += self.review.review_entry(modules, &field.prefix, entry);
                modules.check_entry(field, entry, self.may_hide, &mut self.findings, budget)
            })
        });
        let check_new_timer = |timer: &MethodTimer| {
            review_step_count += self.review.review_argument(modules, true, (&timer.method, &timer.argument));
            check_timer(modules, &self.methods, timer, budget)
        };
        self.refusal = result.and_then(|()| timers.try_for_each(check_new_timer)).err();
        let checks_arguments = self.checks_arguments();
        for (NewCall { payload, .. }, is_queued) in own_calls.filter(|_| checks_arguments) {
            review_step_count += self.review.review_argument(modules, true, (&payload.method, &payload.argument));
            // A call with a deadline can expire before an earlier one starts.
            self.review.sent_call_count += u64::from(is_queued && payload.start_deadline.is_none());
        }
        (budget.get_step_count() + review_step_count) * SCHEMA_STEP_FUEL
    }
}

fn check_timer(
    modules: ModulePair,
    methods: &[MethodName],
    timer: &MethodTimer,
    budget: &mut StepBudget,
) -> CheckResult {
    modules.check_pending_argument(methods, ("pending timer", true), (&timer.method, &timer.argument), budget)
}
