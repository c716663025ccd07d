//! The step at which the destination becomes the host of a batch. Every ID and time is translated into its own.

use ssc_messaging::Callee;
use ssc_types::{HashRange, StateError, StateWrite, Timestamp};

use super::destination::IncomingBatch;
use super::handoff::{MovedInvocation, MovedService};
use super::holds::HoldKind;
use super::relays::{RelayTarget, build_moved_caller_key};
use crate::context::BlockContext;
use crate::cost::{DEPLOYMENT_FUEL, STATE_ENTRY_FUEL, SUSPENSION_FUEL};
use crate::invocation::SlotState;
use crate::invocation_table::{InvocationEntry, build_blob_key};
use crate::keys::Table;
use crate::services::Service;
use crate::task::{InvocationKey, Origin, Task};
use crate::timers::{MethodTimer, TimerEffects};
use crate::waits::TimerKey;

impl BlockContext<'_> {
    pub(super) fn install_batch(
        &mut self,
        batch: &IncomingBatch,
        services: Vec<MovedService>,
    ) -> Result<(), StateError> {
        let (names, mut open_callees) = (&batch.offer.names, Vec::new());
        for moved in services {
            // A correct source sends no other service.
            if names.contains_hash(moved.name.compute_hash())
                && moved.iter_module_ids().all(|id| batch.module_ids.contains_key(&id))
            {
                self.install_service(batch, moved, &mut open_callees)?;
            }
        }
        self.set_routes(names, self.group);
        self.start_hold(HoldKind::Arrival, batch.source, names.clone());
        self.start_hold(HoldKind::Callers(names.clone()), batch.source, open_callees.into());
        Ok(())
    }

    fn install_service(
        &mut self,
        batch: &IncomingBatch,
        moved: MovedService,
        open_callees: &mut Vec<HashRange>,
    ) -> Result<(), StateError> {
        let MovedService { name, service: previous, records, key_totals, timers, invocations } = moved;
        self.charge_fuel(DEPLOYMENT_FUEL + timers.len() as u64 * STATE_ENTRY_FUEL);
        let staged_key = batch.build_staged_key(previous.id);
        let staged = self.read_staged_service(&staged_key)?;
        self.tree.delete(&staged_key);
        let mut effects = TimerEffects::default();
        for (key, value) in timers {
            effects.add_timer(self.translate_timer_key(key.due_time), MethodTimer::decode(&staged_key, &value)?);
        }
        let service = Service {
            id: staged.id,
            module_id: batch.module_ids[&previous.module_id],
            storage_bytes: staged.storage_bytes.strict_add_signed(effects.growth_bytes),
            events: self.continue_events(&previous),
            snapshot_id: 0,
            ..previous
        };
        self.add_group_bytes(effects.growth_bytes + service.events.usage.compute_growth_bytes(&staged.events.usage));
        self.commit_timers(&name, service.id, effects);
        self.state.services.set_service(&name, Some(service));
        // A listing in this block scans the state tree.
        self.tree.put_record(&Table::Service.build_name_key(&name), &service, false);
        self.install_moved_records(&name, &service, records, &batch.module_ids)?;
        self.install_key_totals(service.id, key_totals)?;
        invocations.into_iter().for_each(|moved| self.install_invocation(batch, service.id, moved, open_callees));
        Ok(())
    }

    fn translate_timer_key(&mut self, block_time: Timestamp) -> TimerKey {
        let due_time = self.state.clock.convert_to_timer_time(block_time);
        TimerKey { due_time, sequence: self.state.counters.allocate_sequence() }
    }

    fn install_invocation(
        &mut self,
        batch: &IncomingBatch,
        service_id: u64,
        moved: MovedInvocation,
        open_callees: &mut Vec<HashRange>,
    ) {
        let MovedInvocation { id: previous_id, mut invocation, blobs, idempotency_key, requests } = moved;
        let key = InvocationKey { service_id, invocation_id: self.state.counters.allocate_sequence() };
        self.charge_fuel(SUSPENSION_FUEL);
        let routes = self.state.moves.routes.clone();
        let reroute = |callee: &mut Callee| callee.group = routes.route_hash(callee.name_hash);
        for slot in &mut invocation.slots.entries {
            match &mut slot.state {
                SlotState::Call { callee, bytes } | SlotState::Reservation { callee, bytes } => {
                    reroute(callee);
                    self.state.credits.acquire_credit(*callee, service_id, *bytes);
                }
                SlotState::Sleep(timer) => *timer = self.translate_timer_key(timer.due_time),
                SlotState::CreditWait(wait) => {
                    reroute(&mut wait.callee);
                    TimerKey { due_time: wait.deadline, sequence: wait.sequence } =
                        self.translate_timer_key(wait.deadline);
                }
                _ => {}
            }
            if let SlotState::Call { callee, .. } = slot.state {
                open_callees.push(HashRange::from_hash(callee.name_hash));
                let target = RelayTarget::Slot { source: callee.group, invocation: key, handle: slot.handle };
                self.write_relay(batch.source, build_moved_caller_key(previous_id), slot.handle, &target);
            }
        }
        self.settle_slots(key, &mut invocation.slots, 0, false);
        blobs.into_iter().for_each(|(handle, blob)| self.tree.put_new(&build_blob_key(key, handle), blob));
        requests.into_iter().for_each(|(id, relay)| self.insert_foreign_request(id, relay));
        if let Some(suspension) = &mut invocation.suspension {
            suspension.frame.module_id = batch.module_ids[&suspension.frame.module_id];
            if let (Origin::Request(origin), Some(running_key)) = (suspension.frame.origin, idempotency_key) {
                self.install_running_key(service_id, &origin, running_key);
            }
            if suspension.missing_count == 0 {
                self.state.scheduler.push_task(&invocation.service, Task::Resume(key));
            }
        }
        self.state.invocations.put_entry(self.tree, key, InvocationEntry::new(invocation));
    }
}
