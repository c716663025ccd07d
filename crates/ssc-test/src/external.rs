//! The test in the role of `ssc worker`.

use ssc_sdk::codec::{self, Destination, ValueSource};
use ssc_sdk::{HttpRequest, HttpResponse};
use ssc_types::{
    Action, Attempt, AttemptResult, CallOutcome, LeasedCall, MAX_WORKER_BATCH_LENGTH, WorkerCommand, WorkerRequest,
};

use crate::TestCluster;
use crate::cluster::parse_name;
use crate::outcome::encode_value;

/// An external call that the test has leased. Without a response, its service gets an unknown outcome at the timeout.
pub struct LeasedExternalCall {
    /// The request as the service has made it.
    pub request: HttpRequest,
    /// The `Idempotency-Key` that the server would get.
    pub idempotency_key: String,
    cluster: TestCluster,
    names: [String; 2],
    call: LeasedCall,
}

impl TestCluster {
    /// Leases the calls of the service `name` to `endpoint` that are not leased, oldest first.
    ///
    /// A call that is never leased is rejected at its timeout.
    #[track_caller]
    pub fn lease_external_calls(&self, name: &str, endpoint: &str) -> Vec<LeasedExternalCall> {
        let (names, mut calls) = ([name, endpoint].map(String::from), Vec::new());
        loop {
            let command = WorkerCommand::Lease { max_count: MAX_WORKER_BATCH_LENGTH as u32, duration_ms: u64::MAX };
            let page: Vec<LeasedCall> =
                ssc_sdk::cbor::decode(&self.run_worker_command(&names, command)).expect("the reply lists the calls");
            if page.is_empty() {
                return calls;
            }
            calls.extend(page.into_iter().map(|call| {
                let request: HttpRequest =
                    codec::decode(&call.request, ValueSource::Service).expect("the service has sent an HttpRequest");
                let idempotency_key = request.get_header("idempotency-key").map_or(call.id.to_string(), String::from);
                LeasedExternalCall { request, idempotency_key, cluster: self.clone(), names: names.clone(), call }
            }));
        }
    }

    #[track_caller]
    fn run_worker_command(&self, [name, endpoint]: &[String; 2], command: WorkerCommand) -> ssc_types::Bytes {
        let request = WorkerRequest { service: parse_name(name), endpoint: parse_name(endpoint), command };
        match self.run_as_developer(name, Action::Worker(Box::new(request))).get_raw_outcome() {
            CallOutcome::Replied(reply) => reply,
            outcome => panic!("cannot serve the endpoint {endpoint} of {name}: {outcome:?}"),
        }
    }
}

impl LeasedExternalCall {
    /// Answers as the server. As with `ssc worker`, the statuses 409, 429 and 5xx only let the call be leased again.
    #[track_caller]
    pub fn send_response(self, response: HttpResponse) {
        let result = match ssc_types::is_retried_status(response.status) {
            true => AttemptResult::Retry { delay_ms: 0, cause: format!("status {}", response.status).into() },
            false => AttemptResult::Response(encode_value(&response, Destination::Reply).into()),
        };
        let attempt = Attempt { id: self.call.id, lease_number: self.call.lease_number, result };
        self.cluster.run_worker_command(&self.names, WorkerCommand::Report(vec![attempt]));
    }
}
