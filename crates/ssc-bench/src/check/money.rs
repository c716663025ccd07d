//! Checks that the balances of each profile changed by exactly its transfers, which implies that money is conserved.

use super::execution::Executions;
use super::{Checker, ViolationKind};
use crate::history::{Detail, Effect, History, Update, UpdateAction};
use crate::population::ServiceType;

/// The transfers of one profile.
#[derive(Clone, Copy, Default)]
struct TransferSums {
    change: i128,
    unknown_outgoing: i128,
    unknown_incoming: i128,
}

pub(super) fn check_balances(checker: &mut Checker, services: &Executions, histories: &[History]) {
    let mut sums = vec![TransferSums::default(); services.0.len()];
    for operation in histories.iter().flat_map(|history| history.operations.iter_operations()) {
        if let Detail::Update(Update { action: UpdateAction::Transfer(amount), steps, .. }) = &operation.detail {
            let (sender, recipient, amount) =
                (steps[0].service as usize, steps[2].service as usize, i128::from(*amount));
            match steps[2].effect {
                Effect::Applied(_) => {
                    sums[sender].change -= amount;
                    sums[recipient].change += amount;
                }
                Effect::Unknown => {
                    sums[sender].unknown_outgoing += amount;
                    sums[recipient].unknown_incoming += amount;
                }
                Effect::NotApplied => {}
            }
        }
    }
    for profile in checker.header.run.population.get_services(ServiceType::Profile) {
        let Some(last) = services.0[profile as usize].final_state else { continue };
        let (initial, sums) = (checker.header.initial_state[profile as usize], sums[profile as usize]);
        let expected = i128::from(initial.balance) + sums.change;
        let expected_range = expected - sums.unknown_outgoing..=expected + sums.unknown_incoming;
        let max_unsettled = i128::from(initial.unsettled_amount) + sums.unknown_outgoing;
        if !expected_range.contains(&last.balance.into()) || i128::from(last.unsettled_amount) > max_unsettled {
            let message = format_args!(
                "its balances sum to {} with {} unsettled; expected {expected_range:?} with at most {max_unsettled}",
                last.balance, last.unsettled_amount
            );
            checker.report_violation(ViolationKind::MoneyNotConserved, profile, message);
        }
    }
}
