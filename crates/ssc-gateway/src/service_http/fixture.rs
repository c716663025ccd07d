//! An endpoint whose group is a mock, for tests.

#[allow(dead_code, reason = "the tests of the client use the other behaviours")]
#[path = "../../../ssc-client/tests/mock/mod.rs"]
pub(crate) mod mock;

use std::time::Duration;

use ssc_client::{Client, ClientSettings};
use ssc_types::{RequestOutcome, UnknownReason};

pub(super) use self::mock::{Behaviour, MockGroup};
use super::Endpoint;
use crate::GatewaySettings;
use crate::routes::Context;

/// Returns an endpoint whose blocks refuse every query. Only a paused clock reaches its timeout.
pub(super) fn start_overloaded_endpoint() -> (Endpoint, MockGroup) {
    let (registry, mut groups) = mock::start_cluster(&[1], Duration::from_millis(1));
    groups[0].lock_script().behaviours.fill(Behaviour::Certify(RequestOutcome::Unknown(UnknownReason::Overloaded)));
    let client = Client::new(registry.into(), ClientSettings { fail_fast: true, ..Default::default() }).unwrap();
    let context = Context::new(client, GatewaySettings { timeout: Duration::from_secs(120), ..Default::default() });
    let endpoint =
        Endpoint { context: context.into(), address: [127, 0, 0, 1].into(), service: "dev/a".parse().unwrap() };
    (endpoint, groups.remove(0))
}
