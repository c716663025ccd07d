//! The requests for grants. Anonymous subscribers with equal requests share one, and its lease.
//!
//! So the subscribers of a gateway cost their group one read per position, also while all of them catch up. A subscriber
//! joins only a request that is not sent yet, so its outcome is one that its own request could have had.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use ssc_crypto::SigningKey;
use ssc_types::{Action, Bytes, Grant, codec};

use super::Client;
use super::signing::Attachments;
use crate::{ClientError, EventLease, SubscriptionError};

/// How long a request waits for an equal one that is already sent. Further subscribers join it meanwhile.
const MAX_JOIN_DELAY: Duration = Duration::from_millis(100);

pub(super) type GrantResult = Result<(Grant, Option<EventLease>), SubscriptionError>;
type GrantFuture = BoxFuture<'static, GrantResult>;

struct OpenRequest {
    result: WeakShared<GrantFuture>,
    is_sent: Arc<AtomicBool>,
}

/// The newest open request for each encoded action.
#[derive(Default)]
pub(super) struct GrantRequests(Mutex<HashMap<Bytes, OpenRequest>>);

impl GrantRequests {
    fn lock_requests(&self) -> MutexGuard<'_, HashMap<Bytes, OpenRequest>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Removes its request from [`GrantRequests`] when it ends, or when its last subscriber leaves.
struct Registration {
    client: Client,
    encoded_action: Bytes,
    is_sent: Arc<AtomicBool>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut requests = self.client.0.grant_requests.lock_requests();
        if requests.get(&self.encoded_action).is_some_and(|request| Arc::ptr_eq(&request.is_sent, &self.is_sent)) {
            requests.remove(&self.encoded_action);
        }
    }
}

impl Client {
    /// Returns the grant for the subscription request `action`, and its lease if it has one.
    pub(super) async fn request_grant(&self, key: Option<&SigningKey>, action: Action) -> GrantResult {
        match key {
            Some(_) => Box::pin(self.send_grant_request(key, action)).await,
            None => self.join_grant_request(action).await,
        }
    }

    fn join_grant_request(&self, action: Action) -> Shared<GrantFuture> {
        let encoded_action = codec::encode(&action);
        let mut requests = self.0.grant_requests.lock_requests();
        let previous = requests.get(&encoded_action).and_then(|open| Some((open.result.upgrade()?, &open.is_sent)));
        let previous = match previous {
            Some((result, is_sent)) if !is_sent.load(SeqCst) => return result,
            previous => previous.map(|(result, _)| result),
        };
        let is_sent = Arc::new(AtomicBool::new(false));
        let registration =
            Registration { client: self.clone(), encoded_action: encoded_action.clone(), is_sent: is_sent.clone() };
        let result = async move {
            let Registration { client, is_sent, .. } = &registration;
            if let Some(previous) = previous {
                client.run_until_deadline(Instant::now() + MAX_JOIN_DELAY, previous).await;
            }
            is_sent.store(true, SeqCst);
            client.send_grant_request(None, action).await
        };
        let result = result.boxed().shared();
        requests.insert(encoded_action, OpenRequest { result: result.downgrade().expect("it has not run"), is_sent });
        result
    }

    async fn send_grant_request(&self, key: Option<&SigningKey>, action: Action) -> GrantResult {
        let group = self.route_service(action.get_service().expect("a subscription names its service"));
        let (outcome, Attachments { lease, .. }) = self.run_signed(key, group, action, None, |_| {}).await?;
        let grant = codec::decode(outcome.get_reply()?)
            .map_err(|error| ClientError::Internal(format!("the certified grant is malformed: {error}")))?;
        Ok((grant, lease))
    }
}
