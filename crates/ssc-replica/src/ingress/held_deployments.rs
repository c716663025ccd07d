//! Deployments that wait until the uploaded modules are loaded, so that their block does not stall the group.

use ssc_types::{Action, Command, Request};

use crate::ingress::waiters::Waiter;

/// Further or larger requests are not held, and their block waits for the load.
const MAX_HELD_COUNT: usize = 256;
const MAX_REQUEST_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct HeldDeployments(Vec<(Waiter, Request)>);

impl HeldDeployments {
    /// Returns whether `request` may be the first to run a module, and fits.
    pub fn can_hold(&self, request: &Request) -> bool {
        let is_deployment = matches!(
            request.action,
            Action::Deploy { .. }
                | Action::Manage {
                    command: Command::Create { .. }
                        | Command::Upgrade(_)
                        | Command::ForceDeploy(_)
                        | Command::Undo { .. },
                    ..
                }
        );
        is_deployment && self.0.len() < MAX_HELD_COUNT && request.measure_queued_bytes() <= MAX_REQUEST_BYTES
    }

    pub fn push_request(&mut self, waiter: Waiter, request: Request) {
        self.0.push((waiter, request));
    }

    pub fn take_requests(&mut self) -> Vec<(Waiter, Request)> {
        std::mem::take(&mut self.0)
    }
}
