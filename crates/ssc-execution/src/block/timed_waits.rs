//! The start and the end of waits for signals and of external calls.
//!
//! A signal wakes all waiters for its name, and the first that takes it has it. So no invocation stays suspended on a name
//! with a pending signal, even if a woken one traps or is aborted.

use ssc_runtime::Handle;
use ssc_types::{Digest, Domain, ExternalCallId, StateError, StateWrite};

use crate::block::context::BlockContext;
use crate::calls::invocation::SlotState;
use crate::calls::invocation_table::build_request_key;
use crate::calls::timed_waits::{SlotAddress, WaitSubject};
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::scheduler::task::InvocationKey;
use crate::scheduler::waits::{Timer, TimerKey};
use crate::state::keys::{Table, build_record_error};

/// A copy of the slot of a timed wait.
pub(super) struct OpenWait {
    pub key: InvocationKey,
    pub handle: Handle,
    pub timer: TimerKey,
    pub subject: Box<WaitSubject>,
}

impl BlockContext<'_> {
    /// Starts a wait that a transaction has committed or a move has installed. The caller counts its timer in the service.
    pub(super) fn start_timed_wait(
        &mut self,
        key: InvocationKey,
        handle: Handle,
        timer: TimerKey,
        subject: &mut WaitSubject,
    ) {
        if let WaitSubject::External(call) = subject
            && let Some(request) = call.new_request.take()
        {
            // A sequence number alone is repeated after a restore or a rollback of the group.
            let position = (self.registry.cluster, self.group, self.state.outbox.get_block_digest(), timer.sequence);
            let digest = Digest::hash_value(Domain::ExternalCall, &position);
            call.id = ExternalCallId(*digest.0.first_chunk().expect("a digest is longer than an ID"));
            self.tree.put_new(&build_request_key(key, handle), request);
            self.output.statistics.external_call_count += 1;
        }
        self.insert_timer(timer, &Timer::Sleep(key, handle));
        self.state.timed_waits.insert_wait(key, handle, timer.sequence, subject);
    }

    /// Reverses [`Self::start_timed_wait`] before the timer has fired.
    pub(super) fn stop_timed_wait(
        &mut self,
        key: InvocationKey,
        handle: Handle,
        timer: TimerKey,
        subject: &WaitSubject,
    ) {
        Timer::Sleep(key, handle).delete_records(self.tree, timer);
        self.state.counters.timer_count -= 1;
        self.remove_wait_records(key, handle, timer, subject);
    }

    fn remove_wait_records(&mut self, key: InvocationKey, handle: Handle, timer: TimerKey, subject: &WaitSubject) {
        self.state.timed_waits.remove_wait(key, handle, timer.sequence, subject);
        if let WaitSubject::External(_) = subject {
            self.tree.delete(&build_request_key(key, handle));
        }
    }

    fn find_timed_wait(&mut self, key: InvocationKey, handle: Handle) -> Result<Option<OpenWait>, StateError> {
        let invocation = self.state.invocations.find_partial_invocation(self.tree, key)?;
        Ok(match invocation.and_then(|invocation| invocation.slots.find_slot(handle)).map(|slot| &slot.state) {
            Some(SlotState::TimedWait { timer, subject }) => {
                Some(OpenWait { key, handle, timer: *timer, subject: subject.clone() })
            }
            _ => None,
        })
    }

    /// Returns the wait that the index has at `address`, and charges for reading and rewriting its invocation.
    pub(super) fn read_timed_wait(&mut self, service_id: u64, address: SlotAddress) -> Result<OpenWait, StateError> {
        self.charge_fuel(2 * STATE_ENTRY_FUEL);
        self.find_timed_wait(address.build_key(service_id), address.handle)?.ok_or_else(|| {
            let base_key = Table::Invocation.build_key(&[service_id, address.invocation_id]);
            build_record_error(&base_key, format_args!("handle {} is indexed, but is no wait", address.handle))
        })
    }

    /// Returns the result of the sleep or timed wait `handle`, whose timer has fired.
    pub fn expire_wait(&mut self, key: InvocationKey, handle: Handle) -> Result<SlotState, StateError> {
        let Some(OpenWait { timer, subject, .. }) = self.find_timed_wait(key, handle)? else {
            return Ok(SlotState::Ready);
        };
        self.remove_wait_records(key, handle, timer, &subject);
        let WaitSubject::External(call) = *subject else { return Ok(SlotState::Ready) };
        self.output.statistics.failed_external_call_count += 1;
        Ok(call.build_timeout(self.registry).into())
    }

    /// Gives `wait` its `result` before its timeout.
    pub(super) fn complete_timed_wait(&mut self, wait: OpenWait, result: SlotState) -> Result<(), StateError> {
        let OpenWait { key, handle, timer, subject } = wait;
        self.stop_timed_wait(key, handle, timer, &subject);
        self.complete_sleep(key, handle, result)
    }

    /// Wakes the waiters for the signals of the last transaction. Its own invocation may be one, so it must be in the table.
    #[inline]
    pub(super) fn wake_signal_waiters(&mut self, service_id: u64) -> Result<(), StateError> {
        while let Some(name) = self.output.sent_signals.pop_first() {
            for address in Vec::from_iter(self.state.timed_waits.iter_signal_waiters(service_id, &name)) {
                let wait = self.read_timed_wait(service_id, address)?;
                self.complete_timed_wait(wait, SlotState::Ready)?;
            }
        }
        Ok(())
    }
}
