//! The phases that fire due timers, and that grant or expire the waits for credit.

use std::collections::BTreeSet;

use ssc_messaging::{Callee, CreditWaiter};
use ssc_runtime::Handle;
use ssc_types::{Bytes, Refusal, ServiceName, StateError, StateWrite, codec};

use crate::block::context::BlockContext;
use crate::block::error_reports::ErrorKind;
use crate::block::group_state::GroupState;
use crate::calls::invocation::SlotState;
use crate::calls::invocation_table::InvocationTable;
use crate::calls::load_budget::LoadBudget;
use crate::resources::cost::WAITER_FUEL;
use crate::scheduler::task::{InvocationKey, Task};
use crate::scheduler::timer_backlog::take_overtaking_timers;
use crate::scheduler::waits::{Timer, TimerKey};
use crate::state::keys::{Table, build_record_error, decode_record, scan_records};

/// The number of timers that a block fires in their order. In each search of a backlog, a quarter as many may overtake the rest.
const MAX_FIRED_TIMER_COUNT: usize = 2048;
/// The number of postponed timers after which a block stops its search for the due timers of one range.
const MAX_SKIPPED_TIMER_COUNT: usize = 2048;
/// The queue of each service with work is in memory. While this many services have work, a block fires only one timer,
/// so due timers wait in the state tree instead of adding queues faster than blocks empty them.
const MAX_BACKLOGGED_SERVICE_COUNT: u64 = 16_384;

fn compute_fired_timer_limit(backlogged_service_count: u64) -> usize {
    (MAX_BACKLOGGED_SERVICE_COUNT.saturating_sub(backlogged_service_count) as usize).clamp(1, MAX_FIRED_TIMER_COUNT)
}

/// Selects the due timers that a block can afford. No timer follows one of its service that has stayed due.
struct TimerFilter {
    budget: LoadBudget,
    postponed_service_ids: BTreeSet<u64>,
}

impl TimerFilter {
    #[inline]
    fn admit_timer(&mut self, invocations: &InvocationTable, timer: &Timer) -> bool {
        let is_admitted = !self.postponed_service_ids.contains(&timer.get_service_id())
            && !matches!(timer, Timer::Sleep(key, _) if !self.budget.admit_invocation(invocations, *key));
        if !is_admitted {
            self.postponed_service_ids.insert(timer.get_service_id());
        }
        is_admitted
    }
}

impl BlockContext<'_> {
    pub fn insert_timer(&mut self, key: TimerKey, timer: &Timer) {
        self.tree.put_new(&key.build_key(), codec::encode(timer));
        if let Timer::Sleep(invocation, _) = timer {
            self.tree.put_new(&key.build_sleep_key(invocation.service_id), Bytes::new());
        }
        self.state.counters.timer_count += 1;
        let first_timer = &mut self.state.counters.first_timer;
        *first_timer = Some(first_timer.map_or(key, |first| first.min(key)));
        self.state.timer_jumps.insert_timer(key);
    }

    /// Turns due timers into tasks. A timer never fires in the block that sets it.
    pub fn fire_timers(&mut self) -> Result<(), StateError> {
        let mut max_count = compute_fired_timer_limit(self.state.scheduler.get_active_count());
        let mut filter = TimerFilter { budget: self.create_load_budget(), postponed_service_ids: BTreeSet::new() };
        for range_index in 0..self.state.timer_jumps.count_ranges() {
            let timers = self.take_due_timers(range_index, max_count, &mut filter)?;
            max_count -= timers.len();
            self.queue_timers(timers)?;
        }
        if max_count > 0 && filter.postponed_service_ids.is_empty() {
            return Ok(());
        }
        let GroupState { clock, counters, timer_jumps, scheduler, invocations, .. } = &*self.state;
        let overtaking_count = compute_fired_timer_limit(scheduler.get_active_count()) / 4;
        if let Some(first) = counters.first_timer.filter(|_| overtaking_count > 0) {
            let may_fire = |key, timer: &Timer| {
                timer_jumps.compute_due_time(clock, key) <= clock.timer_time && filter.admit_timer(invocations, timer)
            };
            let timers = take_overtaking_timers(self.tree, first, clock.timer_time, may_fire, overtaking_count)?;
            self.queue_timers(timers)?;
        }
        let mut max_count = MAX_FIRED_TIMER_COUNT;
        for key in
            filter.budget.iter_admitted_keys().filter(|key| filter.postponed_service_ids.contains(&key.service_id))
        {
            let sleeps = self.take_silent_sleeps(key, max_count)?;
            max_count -= sleeps.len();
            self.queue_timers(sleeps)?;
        }
        Ok(())
    }

    /// Takes up to `max_count` due sleeps of the loaded invocation `key` out of the due order, so that one load serves them all.
    /// The invocation stays suspended, so no task changes its order.
    fn take_silent_sleeps(
        &mut self,
        key: InvocationKey,
        max_count: usize,
    ) -> Result<Vec<(TimerKey, Timer)>, StateError> {
        let GroupState { clock, timer_jumps, invocations, .. } = &mut *self.state;
        let Some(invocation) = invocations.find_invocation(self.tree, key)? else { return Ok(Vec::new()) };
        let mut missing_count = invocation.suspension.as_ref().map_or(0, |suspension| suspension.missing_count);
        let slots = invocation.slots.entries.iter_mut();
        let mut sleeps = Vec::from_iter(slots.filter_map(|slot| {
            let timer_key = *slot.state.get_timer_mut()?;
            let is_due = timer_jumps.compute_due_time(clock, timer_key) <= clock.timer_time;
            is_due.then_some((timer_key, slot.handle, slot.is_awaited))
        }));
        sleeps.sort_unstable();
        let sleeps = sleeps.into_iter().take(max_count).map_while(|(timer_key, handle, is_awaited)| {
            missing_count = missing_count.saturating_sub(is_awaited.into());
            (missing_count > 0).then_some((timer_key, Timer::Sleep(key, handle)))
        });
        Ok(sleeps.inspect(|(timer_key, timer)| timer.delete_records(self.tree, *timer_key)).collect())
    }

    /// Returns up to `max_count` due timers of the range `range_index`, and advances its first timer past them.
    fn take_due_timers(
        &mut self,
        range_index: usize,
        max_count: usize,
        filter: &mut TimerFilter,
    ) -> Result<Vec<(TimerKey, Timer)>, StateError> {
        let GroupState { clock, counters, timer_jumps, invocations, .. } = &mut *self.state;
        let range = timer_jumps.get_range(clock, counters.first_timer, range_index);
        let is_due = |key: &TimerKey| key.due_time.add_ms(range.postponement_ms) <= clock.timer_time;
        let Some(first) = range.first_timer.filter(is_due) else { return Ok(Vec::new()) };
        let (mut timers, mut skipped_count, mut next_timer) = (Vec::new(), 0, None);
        scan_records(self.tree, &first.build_key(), &Table::Timer.get_end_key(), |key, value| {
            let timer_key = TimerKey::from_key(key, 0);
            if !is_due(&timer_key) || timers.len() == max_count || skipped_count == MAX_SKIPPED_TIMER_COUNT {
                next_timer.get_or_insert(timer_key);
                return Ok(false);
            }
            if timer_key.sequence < range.first_sequence {
                skipped_count += 1;
                return Ok(true);
            }
            let timer = decode_record(key, value)?;
            if filter.admit_timer(invocations, &timer) {
                timers.push((timer_key, timer));
            } else {
                skipped_count += 1;
                next_timer.get_or_insert(timer_key);
            }
            Ok(true)
        })?;
        timers.iter().for_each(|(key, timer)| timer.delete_records(self.tree, *key));
        match range_index {
            0 => counters.first_timer = next_timer,
            _ => timer_jumps.set_first_timer(range_index, next_timer),
        }
        Ok(timers)
    }

    fn queue_timers(&mut self, timers: Vec<(TimerKey, Timer)>) -> Result<(), StateError> {
        for (timer_key, timer) in timers {
            match timer {
                Timer::Method(name, id) => self.state.scheduler.push_task(&name, Task::Timer(id, timer_key)),
                Timer::Retry => {
                    self.retry_waiting_timers(compute_fired_timer_limit(self.state.scheduler.get_active_count()))?
                }
                Timer::Sleep(key, handle) => {
                    self.state.counters.timer_count -= 1;
                    let result = self.expire_wait(key, handle)?;
                    self.complete_sleep(key, handle, result)?;
                }
            }
        }
        Ok(())
    }

    /// Gives a sleep or a timed wait whose timer is deleted its `result`, and stops counting it in its service.
    pub fn complete_sleep(&mut self, key: InvocationKey, handle: Handle, result: SlotState) -> Result<(), StateError> {
        let name = self.complete_wait(key, handle, result)?;
        if let Some(mut service) = self.state.services.find_same_service(self.tree, &name, key.service_id)? {
            service.timer_count -= 1;
            self.state.services.set_service(&name, Some(service));
        }
        Ok(())
    }

    /// Reserves credit for the waiters for `callee` that can get it, and returns whether there was one.
    pub fn grant_credits(&mut self, callee: Callee) -> Result<bool, StateError> {
        // It may have moved since the call or the wait that names it.
        let callee = Callee { group: self.state.moves.routes.route_hash(callee.name_hash), ..callee };
        if self.state.counters.unavailable_groups.contains(&callee.group) {
            return Ok(false);
        }
        let (granted, examined_count) = self.state.waiters.grant_credits(callee, &mut self.state.credits);
        self.charge_fuel(examined_count * WAITER_FUEL);
        for waiter in &granted {
            self.complete_credit_wait(waiter, SlotState::Reservation { callee, bytes: waiter.wait.bytes })?;
        }
        Ok(!granted.is_empty())
    }

    /// Calls [`Self::grant_credits`] for all callees.
    pub fn grant_all_credits(&mut self) -> Result<bool, StateError> {
        let mut has_granted = false;
        for callee in self.state.waiters.list_callees() {
            self.charge_fuel(WAITER_FUEL);
            has_granted |= self.grant_credits(callee)?;
        }
        Ok(has_granted)
    }

    pub fn expire_credit_waits(&mut self) -> Result<(), StateError> {
        let max_loaded_count = self.compute_max_loaded_count();
        while self.output.loaded_slot_count < max_loaded_count
            && let Some(waiter) = self.state.waiters.pop_expired(self.state.clock.timer_time)
        {
            let group = self.state.moves.routes.route_hash(waiter.wait.callee.name_hash);
            let is_unavailable = self.state.counters.unavailable_groups.contains(&group);
            let refusal = if is_unavailable { Refusal::GroupUnavailable } else { Refusal::NoCredit };
            self.output.statistics.refused_call_count += 1;
            let name = self.complete_credit_wait(&waiter, SlotState::Refused(refusal))?;
            let cause = format!("wait_for_credit in group {group} timed out: {refusal}");
            self.report_errors(&name, waiter.caller, ErrorKind::Refusal, cause, 1);
        }
        Ok(())
    }

    fn complete_credit_wait(
        &mut self,
        waiter: &CreditWaiter,
        slot_state: SlotState,
    ) -> Result<ServiceName, StateError> {
        let key = InvocationKey { service_id: waiter.caller, invocation_id: waiter.invocation };
        self.complete_wait(key, waiter.handle, slot_state)
    }

    /// Sets the state of a sleep, a draw or a wait for credit, and returns the name of its service.
    pub(super) fn complete_wait(
        &mut self,
        key: InvocationKey,
        handle: Handle,
        slot_state: SlotState,
    ) -> Result<ServiceName, StateError> {
        let Some(invocation) = self.state.invocations.find_partial_invocation(self.tree, key)? else {
            let base_key = Table::Invocation.build_key(&[key.service_id, key.invocation_id]);
            return Err(build_record_error(&base_key, "a wait refers to a missing invocation"));
        };
        let service = invocation.service.clone();
        self.complete_found_slot(key, handle, slot_state)?;
        Ok(service)
    }
}
