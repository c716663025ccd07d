//! Many requests of one task or thread, without a future for each.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use slab::Slab;
use ssc_types::RequestOutcome;
use tokio::sync::OwnedSemaphorePermit;

use super::{Client, validate_request};
use crate::responder::{Mailbox, Responder, build_abandoned_error};
use crate::session::{OperationResult, Responders, Submission};
use crate::worker::Command;
use crate::{CertifiedOutcome, ClientError, PreparedRequest};

/// A request of a [`RequestQueue`] that has ended.
#[derive(Debug)]
pub struct Completion<T> {
    /// The request, which can be pushed again.
    pub request: PreparedRequest,
    /// The value that was pushed with it.
    pub value: T,
    /// What [`Client::submit`] would have returned.
    pub result: Result<CertifiedOutcome, ClientError>,
}

struct Entry<T> {
    request: PreparedRequest,
    value: T,
    /// With `fail_fast`, its part of the client's capacity.
    permit: Option<OwnedSemaphorePermit>,
}

/// Runs each request as [`Client::submit`] does, at a lower cost: requests and results pass between the caller and the
/// I/O threads in batches. Dropping the queue stops the retries of its requests.
pub struct RequestQueue<T> {
    client: Client,
    entries: Slab<Entry<T>>,
    unsent_keys: Vec<usize>,
    /// A buffer for each I/O thread.
    commands: Vec<Vec<Command>>,
    mailbox: Arc<Mailbox>,
    results: VecDeque<(usize, OperationResult)>,
    /// The requests that are invalid, or need a registry or a route first.
    slow_requests: FuturesUnordered<BoxFuture<'static, (usize, OperationResult)>>,
}

impl<T> RequestQueue<T> {
    /// Creates an empty queue that shares the connections and the limits of `client`.
    pub fn new(client: Client) -> Self {
        Self {
            commands: client.0.workers.iter().map(|_| Vec::new()).collect(),
            client,
            entries: Slab::new(),
            unsent_keys: Vec::new(),
            mailbox: Arc::default(),
            results: VecDeque::new(),
            slow_requests: FuturesUnordered::new(),
        }
    }

    /// Adds `request`. The next call of [`Self::flush_requests`] or [`Self::poll_completion`] sends it.
    pub fn push_request(&mut self, request: PreparedRequest, value: T) {
        self.unsent_keys.push(self.entries.insert(Entry { request, value, permit: None }));
    }

    /// Hands the pushed requests to the I/O threads. Their timeouts start now.
    pub fn flush_requests(&mut self) {
        if self.unsent_keys.is_empty() {
            return;
        }
        let (client, deadline) = (&self.client, self.client.compute_deadline());
        for key in self.unsent_keys.drain(..) {
            let entry = &mut self.entries[key];
            let (request, group) = (entry.request.clone(), entry.request.get_group());
            if validate_request(&request).is_ok()
                && client.is_decodable(&request)
                && client.start_route_check(&request.get_request().action, group).is_none()
            {
                match client.acquire_caller_permit(&request) {
                    Ok(permit) => entry.permit = permit,
                    Err(error) => {
                        self.results.push_back((key, Err(error)));
                        continue;
                    }
                }
                let responder = Responder::for_mailbox(self.mailbox.clone(), key);
                let responders = Responders::default();
                let submission = Submission { request, signer: None, responder, responders, deadline, permit: None };
                self.commands[client.get_worker_index(group)].push(Command::Submit(submission));
            } else {
                let client = client.clone();
                let run_request = async move { (key, client.run_prepared(request, deadline).await) };
                self.slow_requests.push(Box::pin(run_request));
            }
        }
        for (worker, commands) in client.0.workers.iter().zip(&mut self.commands) {
            if !commands.is_empty() {
                worker.send_commands(commands.drain(..));
            }
        }
    }

    /// Returns the next request that ends, or `None` if the queue is empty. It is cancel safe.
    pub async fn wait_for_completion(&mut self) -> Option<Completion<T>> {
        std::future::poll_fn(|context| self.poll_completion(context)).await
    }

    /// Polls [`Self::wait_for_completion`].
    pub fn poll_completion(&mut self, context: &mut Context<'_>) -> Poll<Option<Completion<T>>> {
        self.flush_requests();
        loop {
            if !self.slow_requests.is_empty()
                && let Poll::Ready(Some((key, result))) = self.slow_requests.poll_next_unpin(context)
            {
                return Poll::Ready(Some(self.complete_entry(key, result)));
            }
            if self.results.is_empty() {
                self.receive_results(context);
            }
            match self.results.pop_front() {
                Some((key, result @ Ok(CertifiedOutcome { outcome: RequestOutcome::Moved(route), group, .. }))) => {
                    let client = self.client.clone();
                    self.slow_requests.push(Box::pin(async move {
                        client
                            .discover_route(group, route, client.compute_step_deadline(client.compute_deadline()))
                            .await;
                        (key, result)
                    }));
                }
                Some((key, result)) => return Poll::Ready(Some(self.complete_entry(key, result))),
                None if self.entries.is_empty() => return Poll::Ready(None),
                None => return Poll::Pending,
            }
        }
    }

    fn receive_results(&mut self, context: &Context<'_>) {
        self.mailbox.take_results(&mut self.results, context.waker());
        for (key, _) in &self.results {
            self.entries[*key].permit = None;
        }
    }

    fn complete_entry(&mut self, key: usize, result: OperationResult) -> Completion<T> {
        let Entry { request, value, .. } = self.entries.remove(key);
        let result = match result {
            Ok(certified) => self.client.require_completion(certified, || request.get_reference()),
            Err(ClientError::Internal(_)) => Err(build_abandoned_error(&request)),
            Err(error) => Err(error),
        };
        Completion { request, value, result }
    }
}

impl<T> Drop for RequestQueue<T> {
    fn drop(&mut self) {
        self.mailbox.close_mailbox();
    }
}
