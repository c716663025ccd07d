//! The replies to the leases of workers.
//!
//! Such a reply has a copy of each request, and each attempt needs another one. So a large reply is not retained. Its request records
//! [`WITHHELD_OUTCOME`], and a small *receipt* lets a repetition of that request get that reply with the calls that are still open.
//! After a move, the receipt stays behind without the requests, so the repetition gets [`MovedLeases`].

use serde::{Deserialize, Serialize};
use ssc_types::{
    Action, CallOutcome, ExternalCallId, LeasedCall, MovedLeases, RequestOutcome, StateError, StateWrite,
    UnknownReason, codec,
};

use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::calls::invocation_table::build_request_key;
use crate::lifecycle::build_reply;
use crate::requests::MAX_INLINE_OUTCOME_BYTES;
use crate::requests::authorization::WITHHELD_OUTCOME;
use crate::resources::cost::{DATA_BYTE_FUEL, OUTCOME_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::scheduler::task::RequestOrigin;
use crate::state::keys::{Table, read_record, read_required};
use crate::state::outcomes::measure_outcome;

/// A receipt ends with its lease, and after this time at the latest.
const MAX_RECEIPT_AGE_MS: u64 = 30_000;

/// The reply to a lease, without the requests.
#[derive(Serialize, Deserialize)]
pub struct LeaseReceipt {
    service_id: u64,
    /// The ID, the lease number and the remaining time of each call.
    calls: Vec<(ExternalCallId, u32, u64)>,
}

fn compute_reply_fuel(outcome: &CallOutcome) -> u64 {
    measure_outcome(outcome) * (DATA_BYTE_FUEL + OUTCOME_BYTE_FUEL)
}

impl BlockContext<'_> {
    /// Completes the request `origin`, which has leased `calls` of the service `service_id` for `duration_ms`.
    pub(super) fn complete_lease(
        &mut self,
        origin: &RequestOrigin,
        service_id: u64,
        calls: &[LeasedCall],
        duration_ms: u64,
    ) {
        let outcome = build_reply(&calls);
        self.charge_fuel(compute_reply_fuel(&outcome));
        if measure_outcome(&outcome) <= MAX_INLINE_OUTCOME_BYTES {
            return self.complete_request(origin, outcome);
        }
        self.state.requests.record_outcome(self.tree, origin, &WITHHELD_OUTCOME);
        self.output.replies.push_reply(origin, RequestOutcome::Completed(outcome));
        let calls = calls.iter().map(|call| (call.id, call.lease_number, call.remaining_ms)).collect();
        let receipt = codec::encode(&LeaseReceipt { service_id, calls });
        // Without a receipt, the calls of a lost reply wait until their leases end.
        if self.has_disk_space(DiskLevel::Growth, receipt.len() as u64) {
            self.state.disk.add_written_bytes(receipt.len() as u64);
            let end_time = self.tree.get_time().add_ms(duration_ms.min(MAX_RECEIPT_AGE_MS));
            self.tree.put_expiring(
                &Table::LeaseReceipt.build_request_key(origin.expiry, &origin.id),
                receipt,
                end_time,
            );
        }
    }

    /// Returns the open calls of the first reply to the repeated request `origin` if it has a receipt, and otherwise its recorded `outcome`.
    pub fn restore_lease_reply(
        &mut self,
        origin: &RequestOrigin,
        action: &Action,
        outcome: RequestOutcome,
    ) -> Result<RequestOutcome, StateError> {
        let Action::Worker(request) = action else { return Ok(outcome) };
        if outcome != RequestOutcome::Unknown(UnknownReason::OutcomeWithheld) {
            return Ok(outcome);
        }
        let key = Table::LeaseReceipt.build_request_key(origin.expiry, &origin.id);
        let Some(LeaseReceipt { service_id, calls }) = read_record(self.tree, &key)? else { return Ok(outcome) };
        self.output.statistics.query_fuel_used += calls.len() as u64 * STATE_ENTRY_FUEL;
        if self.state.services.find_same_service(self.tree, &request.service, service_id)?.is_none() {
            let leases = calls.into_iter().map(|(id, lease_number, _)| (id, lease_number)).collect();
            let reply = build_reply(&MovedLeases { leases });
            self.output.statistics.query_fuel_used += compute_reply_fuel(&reply);
            return Ok(RequestOutcome::Completed(reply));
        }
        let open_calls =
            calls.into_iter().filter_map(|call| Some((call, self.state.timed_waits.find_call(service_id, &call.0)?)));
        let calls = open_calls.map(|((id, lease_number, remaining_ms), address)| {
            let request = read_required(self.tree, &build_request_key(address.build_key(service_id), address.handle))?;
            Ok(LeasedCall { id, lease_number, remaining_ms, request })
        });
        let reply = build_reply(&calls.collect::<Result<Vec<_>, StateError>>()?);
        self.output.statistics.query_fuel_used += compute_reply_fuel(&reply);
        Ok(RequestOutcome::Completed(reply))
    }
}
