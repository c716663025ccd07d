//! The routes of a group that does not answer, from the certificates that the other groups store.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use ssc_crypto::SigningKey;
use ssc_types::{Bytes, GroupId, Inspection, RoutePage, RoutePageIndex};

use super::Client;
use super::routing::limit_hop_delay;
use crate::verify_route_certificate;

/// How long the result of a search is reused, so that the requests for a failed group do not multiply in all others.
const CACHE_DURATION: Duration = Duration::from_secs(1);
/// How long a search waits for newer versions after its first certificate.
const NEWER_VERSION_TIMEOUT: Duration = Duration::from_secs(1);

/// A page that its group has certified.
#[derive(Clone, Debug)]
pub struct CertifiedRoutePage {
    /// The routes.
    pub page: RoutePage,
    /// What [`verify_route_certificate`] has accepted.
    pub certificate: Bytes,
}

struct FinishedSearch {
    end_time: Instant,
    newer_version_timeout: Duration,
    page: Option<Arc<CertifiedRoutePage>>,
}

/// The last search for one page. It is locked during a search.
type CacheEntry = tokio::sync::Mutex<Option<FinishedSearch>>;

/// It has at most 64 entries for each group of the registry.
#[derive(Default)]
pub(super) struct RoutePageCache(Mutex<BTreeMap<(GroupId, RoutePageIndex), Arc<CacheEntry>>>);

impl Client {
    /// Returns the newest page of `source` for `hash` that another group stores. It waits a quarter of the timeout at most.
    pub async fn fetch_route_page(&self, source: GroupId, hash: u64) -> Option<Arc<CertifiedRoutePage>> {
        self.fetch_route_page_for_hop(source, hash, self.compute_deadline()).await
    }

    /// Like [`Self::fetch_route_page`], for an operation that ends at `deadline`.
    pub(super) async fn fetch_route_page_for_hop(
        &self,
        source: GroupId,
        hash: u64,
        deadline: Instant,
    ) -> Option<Arc<CertifiedRoutePage>> {
        if !self.knows_group(source) {
            return None;
        }
        let key = (source, RoutePageIndex::from_hash(hash));
        let entry = self.0.route_pages.0.lock().unwrap_or_else(PoisonError::into_inner).entry(key).or_default().clone();
        let mut last_search = entry.lock().await;
        let newer_version_timeout = limit_hop_delay(NEWER_VERSION_TIMEOUT, deadline);
        // An operation near its deadline hardly waits for newer versions, so its page may be too old for one with more time.
        let is_reusable = |search: &FinishedSearch| {
            search.end_time.elapsed() < CACHE_DURATION
                && (search.page.is_none() || 2 * search.newer_version_timeout >= newer_version_timeout)
        };
        if !last_search.as_ref().is_some_and(is_reusable) {
            let page = self.search_route_page(source, hash, newer_version_timeout).await.map(Arc::new);
            *last_search = Some(FinishedSearch { end_time: Instant::now(), newer_version_timeout, page });
        }
        last_search.as_ref()?.page.clone()
    }

    async fn search_route_page(
        &self,
        source: GroupId,
        hash: u64,
        newer_version_timeout: Duration,
    ) -> Option<CertifiedRoutePage> {
        let mut deadline = self.compute_step_deadline(self.compute_deadline());
        let (mut answers, mut asked_count, mut newest) = (FuturesUnordered::new(), 0, None::<CertifiedRoutePage>);
        let mut has_asked_source = false;
        loop {
            // Each answer may bring the records of added groups.
            let registry = self.get_current_registry();
            let peers = registry.iter_groups().skip(asked_count).filter(|(peer, _)| *peer != source);
            answers.extend(peers.map(|(peer, _)| self.ask_route_page(peer, source, hash)));
            asked_count = registry.groups.len();
            match self.run_until_deadline(deadline, answers.next()).await.flatten() {
                Some(Some(answer)) => {
                    deadline = deadline.min(Instant::now() + newer_version_timeout);
                    newest = newest.into_iter().chain([answer]).max_by_key(|answer| answer.page.version);
                }
                Some(None) => {}
                // Only the remaining members of `source` may know the groups that were added.
                None if newest.is_none()
                    && !std::mem::replace(&mut has_asked_source, true)
                    && !self.has_answered(source) =>
                {
                    self.run_until_deadline(deadline, self.fetch_member_records(source, |_| 1)).await;
                }
                None => return newest,
            }
        }
    }

    /// The future is boxed because an inspection runs in the function that checks routes.
    fn ask_route_page(&self, peer: GroupId, source: GroupId, hash: u64) -> BoxFuture<'_, Option<CertifiedRoutePage>> {
        async move {
            // A request to a group whose members refuse connections would last until the deadline.
            if !self.fetch_records(peer).await {
                return None;
            }
            // Any key may ask, and the client may have none. The delegation is for another key.
            let (client, key) = (Self(self.0.clone(), None, self.2), SigningKey::generate());
            let inspection = Inspection::GetRouteCertificate(source, hash);
            let certificate = client.run_inspection::<Option<Bytes>>(&key, peer, inspection).await.ok()??;
            let page = verify_route_certificate(&self.get_current_registry(), source, &certificate)?;
            (page.get_index() == RoutePageIndex::from_hash(hash)).then_some(CertifiedRoutePage { page, certificate })
        }
        .boxed()
    }
}
