//! Collects an admin command from single operator keys until a threshold of them has sent it.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::{AdminCommand, MonotonicTime, Operators, PublicKey};

/// How long a command counts after its key has last sent it.
const APPROVAL_LIFETIME: Duration = Duration::from_secs(600);

/// The last command of each operator key, with its expiry.
#[derive(Debug, Default)]
pub(crate) struct Approvals(BTreeMap<PublicKey, (AdminCommand, MonotonicTime)>);

impl Approvals {
    /// Records that `key` has sent `command`, and returns whether a threshold of `operators` has.
    pub fn add_approval(
        &mut self,
        now: MonotonicTime,
        operators: &Operators,
        key: PublicKey,
        command: &AdminCommand,
    ) -> bool {
        self.0.insert(key, (command.clone(), now + APPROVAL_LIFETIME));
        self.0.retain(|key, (_, expiry)| operators.keys.contains(key) && *expiry > now);
        self.0.values().filter(|(approved, _)| approved == command).count() >= operators.threshold.into()
    }

    /// Ends the approvals of `command`, which then needs a threshold of new ones.
    pub fn withdraw_approvals(&mut self, command: &AdminCommand) {
        self.0.retain(|_, (approved, _)| approved != command);
    }

    pub fn clear_approvals(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_and_recent_commands_of_distinct_current_operators_count() {
        let [first, second, removed] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let (mut approvals, operators) = (Approvals::default(), Operators::new([first, second]));
        let mut add_approval = |now, key, survivor| {
            approvals.add_approval(now, &operators, key, &AdminCommand::ForceRejoin { survivors: vec![survivor] })
        };
        for (key, survivor) in [(first, 0), (first, 0), (removed, 0), (second, 1)] {
            assert!(!add_approval(Duration::ZERO, key, survivor));
        }
        assert!(!add_approval(APPROVAL_LIFETIME, second, 0));
        assert!(add_approval(APPROVAL_LIFETIME, first, 0));
    }
}
