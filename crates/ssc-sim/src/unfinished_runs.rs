//! Checks the history of a run that a timeout has ended, so that the timeout hides no violation of safety.

use crate::checker::{Violation, check_history, check_unfinished_history};
use crate::simulation::Simulation;

impl Simulation {
    /// Returns `violation`, which has ended a run between two events, with the result of a check of its history.
    pub fn append_history_check(&mut self, violation: Violation) -> Violation {
        let message = match self.finish_and_check_history() {
            Ok(true) => format!("{}; the run then finished, and its history is correct", violation.message),
            Ok(false) => format!("{}; the run did not finish, and its answers are correct", violation.message),
            Err(other) => format!("{}; THE CHECK OF ITS HISTORY FAILS WITH {other}", violation.message),
        };
        Violation { message, ..violation }
    }

    /// Returns whether all operations have finished after the repair of all faults, so that all checks apply.
    fn finish_and_check_history(&mut self) -> Result<bool, Violation> {
        self.repair_all()?;
        self.repair_measurements();
        self.clients.clock_offset_ms = 0;
        match self.wait_for_operations("the repaired run").and_then(|()| self.wait_for_convergence()) {
            Ok(()) => check_history(&self.collect_history()?).map(|()| true),
            Err(violation) if self.is_handling_event => Err(violation),
            Err(_) => check_unfinished_history(&self.collect_unfinished_history()?).map(|()| false),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ssc_replica::ReplicaSettings;
    use ssc_types::{Limits, RequestOutcome};

    use super::*;
    use crate::checker::Property;

    #[test]
    fn history_is_checked_after_a_timeout_whether_or_not_the_run_finishes() {
        for (delay_s, is_corrupted, expected_text) in [
            (130, false, "its history is correct"),
            (130, true, "FAILS WITH ExactlyOnce"),
            (10_000, false, "its answers are correct"),
            (10_000, true, "FAILS WITH ExactlyOnce"),
        ] {
            let mut simulation = Simulation::new(0);
            simulation.replace_cluster(&[1], 2, Limits::default(), &ReplicaSettings::default());
            simulation.repair_all().and_then(|()| simulation.deploy_services()).unwrap();
            let first_index = simulation.clients.records.len();
            for delay_s in [0, delay_s] {
                let operation = simulation.workload.create_transfer(0, 1);
                simulation.schedule_operation(Duration::from_secs(delay_s), operation);
            }
            let timeout = simulation.wait_for_operations("the transfers").unwrap_err();
            if is_corrupted {
                simulation.clients.records[first_index].completion.as_mut().unwrap().0 = RequestOutcome::Expired;
            }
            let Violation { property, message } = simulation.append_history_check(timeout);
            assert!(property == Property::Liveness && message.contains(expected_text), "{message}");
        }
    }
}
