//! Applying or discarding the effects of a transaction.

use ssc_messaging::CreditWaiter;
use ssc_runtime::Handle;
use ssc_types::{StateError, StateWrite};

use crate::block::context::BlockContext;
use crate::calls::invocation::{Invocation, SlotState, Slots};
use crate::calls::invocation_table::{InvocationEntry, build_blob_key};
use crate::calls::shortcut::ShortcutTarget;
use crate::calls::wire::MIN_FAN_OUT_CALL_COUNT;
use crate::guest::host::{NewCall, TransactionState};
use crate::moves::dispatch_call;
use crate::resources::cost::CALL_FUEL;
use crate::scheduler::task::{CallOrigin, InvocationKey, QueuedCall, Task, compute_task_bytes};
use crate::scheduler::waits::Timer;
use crate::state::lineage::Lineage;
use crate::state::services::Service;

impl BlockContext<'_> {
    /// Writes the storage, sets the timers and sends the calls of `transaction`. Returns the updated service record.
    /// `shortcut` has the handle of its tail call and the target of that call, to which no hold applies.
    pub fn commit_effects(
        &mut self,
        transaction: &mut TransactionState,
        shortcut: Option<(Handle, ShortcutTarget)>,
    ) -> Result<Service, StateError> {
        let TransactionState { name, mut service, key, depth, ref mut effects, .. } = *transaction;
        let (counters, growth_bytes) = (&mut self.state.counters, effects.get_growth_bytes());
        counters.storage_bytes = counters.storage_bytes.strict_add_signed(growth_bytes);
        service.storage_bytes = service.storage_bytes.strict_add_signed(growth_bytes);
        service.timer_count = service.timer_count.strict_add_signed(effects.get_timer_count_change());
        service.is_erasing |= effects.storage.starts_erasure;
        if service.is_erasing {
            self.state.disk.record_erasing_growth(effects.storage.growth_bytes);
        }
        self.state.service_states.commit_writes(&effects.storage);
        if effects.has_only_storage_effects() {
            return Ok(service);
        }
        let effects = std::mem::take(effects);

        let mut one_way_key = key;
        if effects.one_way_slots.live_count > 0 {
            one_way_key.invocation_id = counters.allocate_sequence();
            let record = Invocation { service: name.clone(), suspension: None, slots: effects.one_way_slots };
            self.state.invocations.put_entry(self.tree, one_way_key, InvocationEntry::new(record));
        }
        self.output.sent_signals = effects.timed_waits.map(|effects| effects.sent_signals).unwrap_or_default();
        self.commit_events(name, &mut service, effects.events);
        if let Some(mut timers) = effects.timers {
            timers.set_lineage(self.tree, service.id, Lineage::split_depth(depth).0)?;
            self.add_cancelled_tasks(service.id, timers.count_cancelled_tasks() as i64)?;
            self.commit_timers(name, service.id, *timers);
        }
        service.one_way_failure_count += effects.refusals.discarded_count;
        self.report_refusals(name, service.id, &effects.refusals);
        self.output.statistics.sent_call_count += effects.calls.len() as u64;
        self.output.load_sample.add_sent_calls(effects.calls.len() as u64);
        let is_fan_out = effects.calls.len() >= MIN_FAN_OUT_CALL_COUNT;
        self.state
            .outbox
            .prefetch_calls(effects.calls.iter().map(|call| (call.callee.group, call.payload.argument.len())));
        for NewCall { service: callee_name, callee, handle, is_one_way, payload } in effects.calls {
            self.charge_fuel(CALL_FUEL);
            #[cfg(feature = "injection")]
            self.state
                .injections
                .iter()
                .for_each(|injections| injections.assign_injection(&callee_name, &payload.method));
            let invocation = if is_one_way { one_way_key } else { key };
            let origin = CallOrigin { group: self.group, invocation, handle, is_one_way, generation: 0 };
            let call = QueuedCall { origin, caller: name.clone(), depth: depth + 1, payload };
            let target = shortcut.filter(|(tail_handle, _)| *tail_handle == handle && !is_one_way).unzip().1;
            if self.state.moves.has_holds() && target.is_none() {
                dispatch_call(self, callee_name, call, Some(callee.group))?;
            } else if callee.group == self.group {
                self.state.scheduler.push_task(&callee_name, Task::Call(Box::new(call)));
            } else {
                self.state.outbox.push_call(
                    &mut self.state.streams,
                    callee.group,
                    &callee_name,
                    call,
                    target,
                    is_fan_out,
                );
            }
        }
        Ok(service)
    }

    /// Returns the credits of `transaction`, and removes its slots, which are those after `last_old_handle`.
    pub fn discard_effects(&mut self, transaction: &mut TransactionState, last_old_handle: Handle) {
        for call in &transaction.effects.calls {
            let bytes = compute_task_bytes(call.payload.argument.len());
            self.state.credits.release_credit(call.callee, transaction.service.id, bytes);
        }
        transaction.slots.entries.retain(|slot| slot.handle <= last_old_handle);
    }

    /// Starts the waits after `last_old_handle` and releases the dropped slots, or all slots if `is_ended`. Open
    /// calls stay until their responses arrive. Returns the change in the number of sleeps.
    pub fn settle_slots(
        &mut self,
        key: InvocationKey,
        slots: &mut Slots,
        last_old_handle: Handle,
        is_ended: bool,
    ) -> i64 {
        let (mut sleep_change, mut keeps_drawn_value) = (0, false);
        slots.entries.retain_mut(|slot| {
            slot.is_dropped |= is_ended;
            let (handle, is_new) = (slot.handle, slot.handle > last_old_handle);
            match (&mut slot.state, is_new, slot.is_dropped) {
                (SlotState::Call { .. }, ..) => return true,
                (SlotState::TimerRun(_), ..) => return !is_ended,
                (SlotState::ShortcutCall { .. }, _, true) => {
                    slot.state.clear_shortcut();
                    return true;
                }
                (SlotState::DrawnValue(_), _, true) if !is_ended && !keeps_drawn_value => {
                    keeps_drawn_value = true;
                    return true;
                }
                // The sleep of a postponed resumption is dropped and awaited.
                (&mut SlotState::Sleep(timer_key), true, is_dropped) if !is_dropped || slot.is_awaited => {
                    self.insert_timer(timer_key, &Timer::Sleep(key, handle));
                    sleep_change += 1;
                    return true;
                }
                (SlotState::Sleep(timer_key), false, true) => {
                    Timer::Sleep(key, handle).delete_records(self.tree, *timer_key);
                    self.state.counters.timer_count -= 1;
                    sleep_change -= 1;
                }
                (SlotState::TimedWait { timer, subject }, true, false) => {
                    self.start_timed_wait(key, handle, *timer, subject);
                    sleep_change += 1;
                }
                (SlotState::TimedWait { timer, subject }, false, true) => {
                    self.stop_timed_wait(key, handle, *timer, subject);
                    sleep_change -= 1;
                }
                (SlotState::Draw(coin), true, false) => self.state.draws.insert_draw(key, handle, coin.as_deref()),
                (SlotState::Draw(coin), false, true) => self.state.draws.remove_draw(key, handle, coin.as_deref()),
                (&mut SlotState::CreditWait(wait), true, false) => {
                    let (caller, invocation) = (key.service_id, key.invocation_id);
                    self.state.waiters.insert_waiter(CreditWaiter { wait, caller, invocation, handle });
                }
                (SlotState::CreditWait(wait), false, true) => {
                    self.state.waiters.remove_waiter(wait.callee, wait.sequence);
                }
                (&mut SlotState::Reservation { callee, bytes }, _, true) => {
                    self.state.credits.release_credit(callee, key.service_id, bytes);
                }
                (SlotState::StoredOutcome { .. }, _, true) => self.tree.delete(&build_blob_key(key, handle)),
                _ => {}
            }
            !slot.is_dropped
        });
        slots.live_count = slots.entries.len() as u32 - u32::from(keeps_drawn_value);
        sleep_change
    }
}
