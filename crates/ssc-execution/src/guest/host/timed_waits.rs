//! The acceptance of waits for signals and of external calls.

use std::collections::{BTreeMap, BTreeSet};

use ssc_runtime::Handle;
use ssc_types::{Bytes, EndpointName, FailureReason, Refusal};

use super::TransactionHost;
use crate::calls::invocation::SlotState;
use crate::calls::timed_waits::{ExternalCall, MAX_SIGNAL_WAITER_COUNT, WaitSubject, compute_call_mark};
use crate::state::lineage::Lineage;
use crate::state::outcomes::build_failure;

/// The signals and the timed waits of one transaction.
#[derive(Debug, Default)]
pub struct TimedWaitEffects {
    /// The names of its signals.
    pub sent_signals: BTreeSet<Bytes>,
    wait_count: u64,
    signal_wait_counts: BTreeMap<Bytes, usize>,
}

impl TransactionHost<'_, '_> {
    pub(super) fn accept_signal_wait(
        &mut self,
        name: &[u8],
        is_pending: bool,
        timeout_ms: u64,
    ) -> Result<Handle, Refusal> {
        if is_pending {
            self.check_handle_limit(self.transaction.slots)?;
            return Ok(self.transaction.slots.push_slot(SlotState::Ready, false));
        }
        let Some(ledgers) = &self.ledgers else { return self.abandon_speculation(Err(Refusal::NoCredit)) };
        let (name, service_id) = (Bytes::copy_from_slice(name), self.transaction.service.id);
        let new_count = self.transaction.effects.timed_waits.get_or_insert_default().signal_wait_counts.get(&name);
        let waiter_count = ledgers.timed_waits.iter_signal_waiters(service_id, &name).len() + new_count.unwrap_or(&0);
        if waiter_count >= MAX_SIGNAL_WAITER_COUNT {
            return Err(Refusal::LimitExceeded);
        }
        let timeout_ms = timeout_ms.min(self.block.registry.limits.max_wait_ms);
        let handle = self.accept_timed_wait(WaitSubject::Signal(name.clone()), timeout_ms)?;
        *self.transaction.effects.timed_waits.get_or_insert_default().signal_wait_counts.entry(name).or_default() += 1;
        Ok(handle)
    }

    pub(super) fn accept_external_call(
        &mut self,
        endpoint: EndpointName,
        request: &[u8],
        timeout_ms: u64,
    ) -> Result<Handle, Refusal> {
        let registry = self.block.registry;
        let is_new_work = Lineage::split_depth(self.transaction.depth).0.is_new_work(registry);
        let call = ExternalCall {
            endpoint,
            new_request: Some(Bytes::copy_from_slice(request)),
            request_bytes: request.len() as u32,
            id: Default::default(),
            cluster: if is_new_work { compute_call_mark(registry) } else { Default::default() },
            lease_count: 0,
            available_time: self.block.timer_time,
            last_cause: None,
        };
        // These two limits depend on no other work.
        self.check_handle_limit(self.transaction.slots)?;
        let is_valid = timeout_ms <= registry.limits.max_wait_ms;
        match self.accept_timed_wait(WaitSubject::External(call), timeout_ms) {
            Err(refusal) if is_valid && !is_new_work => {
                self.transaction.effects.refused_call_count += 1;
                let message = format!("the call was refused after a restore, but may have been sent before: {refusal}");
                let outcome = build_failure(FailureReason::OutcomeUnknown, true, message);
                Ok(self.transaction.slots.push_slot(SlotState::Outcome(outcome), false))
            }
            result => result,
        }
    }

    /// Its timer counts as a sleep.
    fn accept_timed_wait(&mut self, subject: WaitSubject, timeout_ms: u64) -> Result<Handle, Refusal> {
        let limits = &self.block.registry.limits;
        self.check_handle_limit(self.transaction.slots)?;
        let Some(ledgers) = &self.ledgers else { return self.abandon_speculation(Err(Refusal::NoCredit)) };
        let new_count = self.transaction.effects.timed_waits.get_or_insert_default().wait_count;
        ledgers.timed_waits.check_capacity(self.transaction.service.id, new_count, limits.group_credit_count)?;
        let timer = self.allocate_timer_key(timeout_ms, timeout_ms > limits.max_wait_ms, false)?;
        self.transaction.effects.sleep_count += 1;
        self.transaction.effects.timed_waits.get_or_insert_default().wait_count += 1;
        Ok(self.transaction.slots.push_slot(SlotState::TimedWait { timer, subject: Box::new(subject) }, false))
    }
}
