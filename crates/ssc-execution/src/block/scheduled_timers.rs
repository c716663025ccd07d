//! The runs of timers that recur or have retries.
//!
//! **Invariant:** such a timer stays stored under its name until it is cancelled, replaced or has no further run. The group
//! changes its due time before and after each run, outside the transactions of that run, so no failure removes it.
//! Quotas, upgrades, exports and moves treat it like any other pending timer.
//!
//! **Invariant:** no run starts while one with the same timer name is suspended, even if that timer was replaced or cancelled.

use ssc_types::{Caller, ServiceName, StateError};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::calls::invocation::TimerRun;
use crate::lifecycle::{check_timer_during_upgrade, save_preimages};
use crate::resources::cost::{DATA_BYTE_FUEL, RESCHEDULE_FUEL};
use crate::scheduler::schedule::WAITING_RUN_KEY;
use crate::scheduler::task::Origin;
use crate::scheduler::timers::{MethodTimer, TimerEffects, find_named_timer};
use crate::scheduler::waits::TimerKey;
use crate::state::services::Service;

/// The delay of a timer while it runs: 35 years.
const RUNNING_DELAY_MS: u64 = 1 << 40;

impl BlockContext<'_> {
    /// Starts a run of the due `timer`, which has a schedule, or lets it wait for the run of its predecessor.
    #[cold]
    pub fn start_timer_run(
        &mut self,
        name: &ServiceName,
        service: Service,
        key: TimerKey,
        mut timer: MethodTimer,
    ) -> Result<(), ExecutionError> {
        let schedule = timer.schedule.as_mut().expect("the timer has a schedule");
        if self.state.invocations.has_timer_run(service.id, &timer.name) {
            schedule.run_key = Some(WAITING_RUN_KEY);
            return Ok(self.replace_timer(name, service, timer, Some(RUNNING_DELAY_MS)).map(drop)?);
        }
        self.charge_fuel(schedule.start_run(key, self.time));
        self.replace_timer(name, service, timer.clone(), Some(RUNNING_DELAY_MS))?;
        self.output.started_timer_run = Some(Box::new(TimerRun { timer_name: timer.name, key }));
        self.start_method(name, Origin::Timer, Caller::Service(name.clone()), 0, &timer.method, &timer.argument)?;
        // No invocation has taken the run if the method is missing.
        let run = self.output.started_timer_run.take();
        Ok(run.map_or(Ok(()), |run| self.finish_timer_run(name, service.id, &run, true))?)
    }

    /// Sets the next due time of the timer of `run`, or of a successor that waits for it.
    #[cold]
    pub fn finish_timer_run(
        &mut self,
        name: &ServiceName,
        service_id: u64,
        run: &TimerRun,
        has_failed: bool,
    ) -> Result<(), StateError> {
        if let Some(service) = self.state.services.find_same_service(self.tree, name, service_id)?
            && let Some((_, mut timer)) = find_named_timer(self.tree, service_id, &run.timer_name)?
            && let Some(schedule) = timer.schedule.as_mut()
            && [Some(run.key), Some(WAITING_RUN_KEY)].contains(&schedule.run_key)
        {
            let delay_ms = schedule.finish_charged_run(has_failed, self.time, |fuel| self.charge_fuel(fuel));
            let queued_count = self.replace_timer(name, service, timer, delay_ms)?;
            self.add_cancelled_tasks(service_id, queued_count as i64)?;
        }
        Ok(())
    }

    /// Stores `timer` with `delay_ms` instead of the timer of its name, or only removes that one. Returns 1 if the removed
    /// timer had become a task, and otherwise 0.
    fn replace_timer(
        &mut self,
        name: &ServiceName,
        mut service: Service,
        timer: MethodTimer,
        delay_ms: Option<u64>,
    ) -> Result<usize, StateError> {
        self.charge_fuel(RESCHEDULE_FUEL + timer.measure_size() * DATA_BYTE_FUEL);
        let mut effects = TimerEffects::default();
        effects.cancel_timer(self.tree, service.id, &timer.name)?;
        if let Some(delay_ms) = delay_ms {
            check_timer_during_upgrade(self, name, &service, &timer)?;
            let due_time = self.state.clock.timer_time.add_ms(delay_ms);
            effects.add_timer(TimerKey { due_time, sequence: self.state.counters.allocate_sequence() }, timer);
        }
        if service.snapshot_id != 0 {
            let keys = effects.iter_deleted_keys(service.id);
            save_preimages(self, &mut service, keys)?;
        }
        self.add_group_bytes(effects.growth_bytes);
        service.storage_bytes = service.storage_bytes.strict_add_signed(effects.growth_bytes);
        service.timer_count = service.timer_count.strict_add_signed(effects.get_count_change());
        let queued_count = effects.count_cancelled_tasks();
        self.commit_timers(name, service.id, effects);
        self.state.services.set_service(name, Some(service));
        Ok(queued_count)
    }
}
