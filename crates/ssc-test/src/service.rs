//! Requests to one service, and their outcomes.

use std::convert::identity;
use std::marker::PhantomData;

use ssc_sdk::http::{HttpResult, QUERY_METHOD, UPDATE_METHOD};
use ssc_sdk::{CallError, Delivery, Encode, HttpRequest, HttpResponse, PublicKey, Value};
use ssc_types::{
    AUTHORIZATION_METHOD, Action, CallOutcome, Grant, MethodCall, RequestOutcome, ServiceName, SubscriptionRequest,
    UnknownReason, codec,
};

use crate::TestCluster;
use crate::cluster::parse_name;
use crate::groups::OutcomeCell;
use crate::outcome::{decode_outcome, encode_arguments};
use crate::sender::Sender;

/// A connection to a service. `NameClient::from(service)` gives it the typed methods of a generated client.
#[derive(Clone)]
pub struct TestService {
    cluster: TestCluster,
    name: ServiceName,
    sender: Sender,
}

impl TestService {
    pub(crate) fn new(cluster: TestCluster, name: ServiceName) -> Self {
        Self { cluster, name, sender: Sender::DEVELOPER }
    }

    /// Sends requests as the user `key`. Any 32 bytes are a key here.
    pub fn with_caller(self, key: PublicKey) -> Self {
        Self { sender: Sender { account: Some(key), ..self.sender }, ..self }
    }

    /// Sends requests from the device `key` of the caller.
    pub fn with_device(self, key: PublicKey) -> Self {
        Self { sender: Sender { device: Some(key), ..self.sender }, ..self }
    }

    /// Sends updates with the idempotency key `key`.
    #[track_caller]
    pub fn with_idempotency_key(self, key: &str) -> Self {
        Self { sender: Sender { idempotency_key: Some(parse_name(key)), ..self.sender }, ..self }
    }

    /// Sends unsigned requests, of which a group accepts only queries and HTTP requests.
    pub fn with_anonymous_caller(self) -> Self {
        Self { sender: Sender { account: None, ..self.sender }, ..self }
    }

    /// Runs the update `method` with the tuple `arguments`.
    #[track_caller]
    pub fn call<T>(&self, method: &str, arguments: impl Encode) -> Response<T> {
        self.deliver(method, &encode_arguments(&arguments))
    }

    /// Runs the query `method` with the tuple `arguments`.
    #[track_caller]
    pub fn query<T>(&self, method: &str, arguments: impl Encode) -> Response<T> {
        self.deliver_query(method, &encode_arguments(&arguments))
    }

    /// Sends `request` to the `#[http]` method as an anonymous caller, and joins the chunks of the body. Unlike a gateway, it
    /// filters no header and evaluates neither ranges nor conditions. Panics if the method does not reply at once.
    #[track_caller]
    pub fn send_http_request(&self, mut request: HttpRequest) -> HttpResponse {
        let mut response = self.start_http_request(&request).get_reply().unwrap_or_else(identity);
        let total_bytes = response.get_total_bytes();
        response.locate_body(&request).expect("the body is invalid");
        while (response.body.len() as u64) < total_bytes {
            request.set_chunk_range(response.body.len() as u64..total_bytes);
            let next = self.start_http_request(&request).get_reply().unwrap_or_else(identity);
            let chunk = response.accept_chunk(&request, next).expect("a further chunk is invalid");
            response.body.extend_from_slice(&chunk);
        }
        response
    }

    /// Like [`Self::send_http_request`], for a method that waits or fails. The reply has only the first chunk.
    #[track_caller]
    pub fn start_http_request(&self, request: &HttpRequest) -> Response<HttpResult> {
        let service = self.clone().with_anonymous_caller();
        if request.is_query() {
            let mut request = request.clone();
            request.method = "GET".into();
            service.query(QUERY_METHOD, (request,))
        } else {
            service.call(UPDATE_METHOD, (request.clone(),))
        }
    }

    /// Subscribes as the caller, and returns the retained events from `start_index` on, or why the service refuses.
    #[track_caller]
    pub fn list_events<T: Value>(&self, mut start_index: u64) -> Result<Vec<T>, CallError> {
        let mut events = Vec::new();
        loop {
            let authorization = self.build_call(AUTHORIZATION_METHOD, &encode_arguments(&()));
            let action = Action::Subscribe(SubscriptionRequest { authorization, start_index: Some(start_index) });
            let grant: Grant =
                match self.cluster.run_request::<()>(&self.name, self.sender.clone(), action).get_raw_outcome() {
                    CallOutcome::Replied(value) => {
                        codec::decode(&value).expect("the reply to a subscription is a grant")
                    }
                    refusal => return decode_outcome(refusal),
                };
            start_index = grant.backlog.get_end_index();
            for event in grant.backlog.events {
                events.push(decode_outcome(CallOutcome::Replied(event.value))?);
            }
            if grant.lease_end.is_some() {
                return Ok(events);
            }
        }
    }

    #[track_caller]
    fn build_call(&self, method: &str, argument: &[u8]) -> MethodCall {
        MethodCall { service: self.name.clone(), method: parse_name(method), argument: argument.to_vec().into() }
    }
}

impl Delivery for TestService {
    type Output<T> = Response<T>;

    #[track_caller]
    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Response<T> {
        self.cluster.run_request(&self.name, self.sender.clone(), Action::Update(self.build_call(method, argument)))
    }

    #[track_caller]
    fn deliver_query<T>(&self, method: &str, argument: &[u8]) -> Response<T> {
        self.cluster.run_request(&self.name, self.sender.clone(), Action::Query(self.build_call(method, argument)))
    }
}

/// A submitted request whose reply has type `T`. It has run as far as it can without time passing.
#[must_use = "the request may have failed; call get_reply"]
pub struct Response<T> {
    service: ServiceName,
    outcome: OutcomeCell,
    reply_type: PhantomData<T>,
}

impl<T> Response<T> {
    pub(crate) fn new(service: ServiceName, outcome: OutcomeCell) -> Self {
        Self { service, outcome, reply_type: PhantomData }
    }

    /// Returns whether the request still waits, for example for a sleep or a paused group.
    pub fn is_pending(&self) -> bool {
        self.outcome.get().is_none()
    }

    /// Returns whether the request was rejected as `NotAuthorized`, for example by the authorization hook.
    pub fn is_unauthorized(&self) -> bool {
        matches!(self.outcome.get(), Some(RequestOutcome::Completed(CallOutcome::Rejected(rejection)))
            if rejection.reason == ssc_types::RejectionReason::NotAuthorized)
    }

    /// Returns whether the idempotency key of the request exists, and the service does not admit its device.
    pub fn is_withheld(&self) -> bool {
        self.outcome.get() == Some(&RequestOutcome::Unknown(UnknownReason::OutcomeWithheld))
    }

    /// Returns whether the request is an anonymous update beyond `max_http_update_rate`.
    pub fn is_quota_exceeded(&self) -> bool {
        self.outcome.get() == Some(&RequestOutcome::Unknown(UnknownReason::HttpQuotaExceeded))
    }

    #[track_caller]
    pub(crate) fn get_raw_outcome(&self) -> CallOutcome {
        match self.outcome.get() {
            Some(RequestOutcome::Completed(outcome)) => outcome.clone(),
            Some(RequestOutcome::Unknown(reason)) => panic!("the request to {} has no outcome: {reason}", self.service),
            Some(outcome) => panic!("the request to {} was not accepted: {outcome:?}", self.service),
            None => panic!("the request to {} is pending; call advance_time_ms or resume_group first", self.service),
        }
    }
}

impl<T: Value> Response<T> {
    /// Returns the reply, or why there is none. Panics if the request is pending or its outcome is withheld.
    #[track_caller]
    pub fn get_outcome(&self) -> Result<T, CallError> {
        decode_outcome(self.get_raw_outcome())
    }

    /// Returns the reply, which may be the method's own `Err`. Otherwise it panics with the cause, which for a panic of
    /// the service includes its message and location.
    #[track_caller]
    pub fn get_reply(&self) -> T {
        match self.get_outcome() {
            Ok(reply) => reply,
            Err(error) => panic!("{}: {error}", self.service),
        }
    }
}
