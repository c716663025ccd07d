//! The execution order of each service, and the checks of P1, P2 and P3 on it.

use super::{Checker, ViolationKind};
use crate::history::{Detail, Effect, History, PageKey, ServiceAudit, Update, UpdateAction, compute_checksum_term};
use crate::population::ServiceIndex;

const NO_CALLER: ServiceIndex = ServiceIndex::MAX;

/// One acknowledged update of one service.
#[derive(Clone, Copy)]
pub(super) struct Execution {
    pub sequence: u64,
    pub id: u64,
    /// The sequence number of the caller's transaction that sent the call.
    caller_sequence: u64,
    caller: ServiceIndex,
}

/// All that the histories say about one service.
#[derive(Clone, Default)]
pub(super) struct ServiceExecutions {
    /// Ordered by sequence number.
    pub executions: Vec<Execution>,
    /// The page, sequence number and ID of each `set_profile`, in that order.
    pub page_writes: Vec<(PageKey, u64, u64)>,
    /// The latest audit of any generator. Each generator audits after its own operations.
    pub final_state: Option<ServiceAudit>,
    unknown_count: u64,
    not_applied_count: u64,
}

impl ServiceExecutions {
    /// Returns the number of executions whose sequence number is at most `sequence`, in constant time if there is no
    /// gap.
    pub fn count_up_to(&self, sequence: u64) -> usize {
        let Some(offset) = self.executions.first().and_then(|first| sequence.checked_sub(first.sequence)) else {
            return 0;
        };
        match self.executions.get(offset as usize) {
            Some(execution) if execution.sequence == sequence => offset as usize + 1,
            _ => self.executions.partition_point(|execution| execution.sequence <= sequence),
        }
    }

    /// Returns the index of the execution with the number `sequence`, if a history holds it.
    pub fn find_index(&self, sequence: u64) -> Option<usize> {
        self.count_up_to(sequence).checked_sub(1).filter(|index| self.executions[*index].sequence == sequence)
    }
}

/// The executions of all services, by [`ServiceIndex`].
pub(super) struct Executions(pub Vec<ServiceExecutions>);

impl Executions {
    pub fn collect(histories: &[History]) -> Self {
        let mut services = Self(vec![ServiceExecutions::default(); histories[0].header.initial_state.len()]);
        for operation in histories.iter().flat_map(|history| history.operations.iter_operations()) {
            if let Detail::Update(update) = &operation.detail {
                services.add_update(update);
            }
        }
        for (index, service) in services.0.iter_mut().enumerate() {
            // Replies arrive nearly in execution order, and the stable sort merges the existing runs.
            service.executions.sort_by_key(|execution| execution.sequence);
            service.page_writes.sort_unstable();
            let audits = histories.iter().filter_map(|history| history.header.final_state[index]);
            service.final_state = audits.max_by_key(|audit| audit.sequence);
        }
        services
    }

    fn add_update(&mut self, update: &Update) {
        for (index, step) in update.steps.iter().enumerate() {
            let service = &mut self.0[step.service as usize];
            match step.effect {
                Effect::Unknown => service.unknown_count += 1,
                Effect::NotApplied => service.not_applied_count += 1,
                Effect::Applied(sequence) => {
                    let (caller, caller_sequence) =
                        match update.get_caller(index).map(|step| (step.service, step.effect)) {
                            Some((caller, Effect::Applied(caller_sequence))) => (caller, caller_sequence),
                            _ => (NO_CALLER, 0),
                        };
                    service.executions.push(Execution { sequence, id: update.id, caller_sequence, caller });
                    if let UpdateAction::SetProfile(key) = update.action {
                        service.page_writes.push((key, sequence, update.id));
                    }
                }
            }
        }
    }

    /// Checks that the acknowledged updates are exactly those between the initial and the final state.
    pub fn check_final_state(&self, checker: &mut Checker) {
        for (index, service) in self.0.iter().enumerate() {
            let (initial, index) = (checker.header.initial_state[index], index as ServiceIndex);
            let mut previous_sequence = initial.sequence;
            for Execution { sequence, id, .. } in &service.executions {
                if *sequence <= previous_sequence {
                    let message = format_args!("update {id:#x} has number {sequence}, which an earlier update had");
                    checker.report_violation(ViolationKind::LostUpdate, index, message);
                }
                previous_sequence = previous_sequence.max(*sequence);
            }
            match service.final_state {
                None => {
                    let message = format_args!("it did not answer the final audit");
                    checker.report_violation(ViolationKind::AuditFailed, index, message);
                }
                Some(ServiceAudit { sequence, .. }) if sequence < previous_sequence => {
                    let message =
                        format_args!("update {previous_sequence} was acknowledged, but it ends at {sequence}");
                    checker.report_violation(ViolationKind::LostUpdate, index, message);
                }
                Some(last) => check_execution_count(checker, index, service, &initial, &last),
            }
        }
    }

    /// Checks that each service ran the calls of each caller in the order of the caller's transactions.
    pub fn check_call_order(&self, checker: &mut Checker) {
        // For each caller: the callee whose executions are being visited, and the latest call of that caller among
        // them.
        let mut latest_calls = vec![(usize::MAX, 0); self.0.len()];
        for (callee, service) in self.0.iter().enumerate() {
            for execution in service.executions.iter().filter(|execution| execution.caller != NO_CALLER) {
                let sequence = execution.caller_sequence;
                let previous = std::mem::replace(&mut latest_calls[execution.caller as usize], (callee, sequence));
                if previous.0 == callee && previous.1 > sequence {
                    let caller = checker.header.run.format_service_name(execution.caller);
                    let message = format_args!(
                        "it ran the call of update {} of {caller} before that of update {sequence}",
                        previous.1
                    );
                    checker.report_violation(ViolationKind::CallOrder, callee as ServiceIndex, message);
                }
            }
        }
    }
}

fn check_execution_count(
    checker: &mut Checker,
    index: ServiceIndex,
    service: &ServiceExecutions,
    initial: &ServiceAudit,
    last: &ServiceAudit,
) {
    let ServiceExecutions { unknown_count, not_applied_count, .. } = service;
    let (applied_count, acknowledged_count) = (last.sequence - initial.sequence, service.executions.len() as u64);
    if applied_count == acknowledged_count {
        let terms = service.executions.iter().map(|execution| compute_checksum_term(execution.sequence, execution.id));
        let expected = terms.fold(initial.checksum, u64::wrapping_add);
        if last.checksum != expected {
            let message =
                format_args!("its checksum is {:#x}; its acknowledged updates give {expected:#x}", last.checksum);
            checker.report_violation(ViolationKind::WrongChecksum, index, message);
        }
    } else if checker.verdict.is_complete && applied_count > acknowledged_count + unknown_count {
        let message = format_args!(
            "it applied {applied_count} updates, but {acknowledged_count} were acknowledged and {unknown_count} are \
             unknown; one ran twice, or one of the {not_applied_count} that were reported as not executed ran"
        );
        checker.report_violation(ViolationKind::ExtraExecution, index, message);
    }
}
