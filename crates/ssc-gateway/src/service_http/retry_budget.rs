//! How often the first queries of a service may be repeated after a full block has refused them.
//!
//! A refusal does not tell a burst, which the next blocks serve, from a lasting overload, in which repetitions serve nobody.
//!
//! **Invariant:** a service gets at most [`MAX_TOKEN_COUNT`] repetitions, plus [`TOKENS_PER_RESPONSE`] for each response and one
//! for each [`TOKEN_INTERVAL`]. A GET that succeeds returns all its tokens, so only GETs that fail drain a budget for long.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ssc_types::ServiceName;
use tokio::time::Instant;

use super::MAX_FIRST_RETRY_COUNT;

/// A full budget lets 1,024 concurrent GETs use all their repetitions.
const MAX_TOKEN_COUNT: u64 = 1024 * TOKENS_PER_RESPONSE;
const TOKENS_PER_RESPONSE: u64 = MAX_FIRST_RETRY_COUNT as u64;
const TOKEN_INTERVAL: Duration = Duration::from_millis(4);
/// Services hash to this many budgets. Those that collide share their tokens.
const BUDGET_COUNT: usize = 1 << 14;

pub(crate) struct RetryBudgets {
    hasher: RandomState,
    start_time: Instant,
    /// When each budget is full again, in intervals since `start_time`.
    full_times: Vec<AtomicU64>,
}

impl Default for RetryBudgets {
    fn default() -> Self {
        let full_times = std::iter::repeat_with(AtomicU64::default).take(BUDGET_COUNT).collect();
        Self { hasher: RandomState::new(), start_time: Instant::now(), full_times }
    }
}

impl RetryBudgets {
    pub(super) fn record_response(&self, service: &ServiceName) {
        let add_tokens = |full_time: u64| (full_time > 0).then(|| full_time.saturating_sub(TOKENS_PER_RESPONSE));
        _ = self.get_full_time(service).fetch_update(Relaxed, Relaxed, add_tokens);
    }

    pub(super) fn try_consume_token(&self, service: &ServiceName) -> bool {
        let now = (self.start_time.elapsed().as_nanos() / TOKEN_INTERVAL.as_nanos()) as u64;
        let consume_token = |full_time: u64| (full_time < now + MAX_TOKEN_COUNT).then(|| full_time.max(now) + 1);
        self.get_full_time(service).fetch_update(Relaxed, Relaxed, consume_token).is_ok()
    }

    fn get_full_time(&self, service: &ServiceName) -> &AtomicU64 {
        &self.full_times[self.hasher.hash_one(service) as usize % BUDGET_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures_util::future::join_all;
    use ssc_sdk::codec::{self, Destination};
    use ssc_sdk::http::HttpResult;
    use ssc_sdk::{HttpRequest, HttpResponse};
    use ssc_types::{CallOutcome, RequestOutcome, UnknownReason};

    use super::*;
    use crate::error::HttpError;
    use crate::service_http::Endpoint;
    use crate::service_http::fixture::{Behaviour, start_overloaded_endpoint};

    fn consume_all_tokens(budgets: &RetryBudgets, service: &ServiceName) -> u64 {
        (0..2 * MAX_TOKEN_COUNT).take_while(|_| budgets.try_consume_token(service)).count() as u64
    }

    async fn send_get(endpoint: &Endpoint) -> Result<HttpResponse, HttpError> {
        endpoint.send_first_request(&mut HttpRequest::new("GET", "/"), 0..1).await
    }

    #[tokio::test(start_paused = true)]
    async fn responses_and_time_add_tokens_up_to_the_limit_of_each_service() {
        let (budgets, service) = (RetryBudgets::default(), "dev/a".parse().unwrap());
        assert_eq!(consume_all_tokens(&budgets, &service), MAX_TOKEN_COUNT);
        for response_count in [0, 1, 100, 2000] {
            for interval_count in [0, 1, 700, 20_000] {
                (0..response_count).for_each(|_| budgets.record_response(&service));
                tokio::time::advance(TOKEN_INTERVAL * interval_count).await;
                let expected_count = TOKENS_PER_RESPONSE * response_count + u64::from(interval_count);
                assert_eq!(consume_all_tokens(&budgets, &service), expected_count.min(MAX_TOKEN_COUNT));
            }
        }
        // Some may share the budget.
        assert!((0..10).any(|index| budgets.try_consume_token(&format!("dev/{index}").parse().unwrap())));
    }

    #[tokio::test]
    async fn flood_of_refused_queries_is_repeated_only_within_the_budget() {
        const REQUEST_COUNT: u64 = 500;
        let ((endpoint, group), start_time) = (start_overloaded_endpoint(), Instant::now());
        // The budget is as an earlier flood leaves it.
        consume_all_tokens(&endpoint.context.retry_budgets, &endpoint.service);
        let results = join_all((0..REQUEST_COUNT).map(|_| send_get(&endpoint))).await;
        assert!(results.iter().all(Result::is_err));
        let interval_count = start_time.elapsed().div_duration_f64(TOKEN_INTERVAL).ceil() as u64;
        let nonces = BTreeSet::from_iter(group.lock_script().attempts.iter().flatten().map(|(_, query)| query.nonce.0));
        let expected_counts = 1..=REQUEST_COUNT + interval_count;
        assert!(expected_counts.contains(&(nonces.len() as u64)), "{} queries for {REQUEST_COUNT} GETs", nonces.len());
    }

    #[tokio::test]
    async fn responses_restore_the_repetitions_after_a_flood() {
        const RESPONSE_COUNT: u64 = 100;
        let (endpoint, group) = start_overloaded_endpoint();
        let response = codec::encode(&HttpResult::Ok(HttpResponse::new(200)), Destination::Argument).unwrap();
        let outcome = RequestOutcome::Completed(CallOutcome::Replied(response.into()));
        group.lock_script().behaviours.fill(Behaviour::Certify(outcome));
        consume_all_tokens(&endpoint.context.retry_budgets, &endpoint.service);
        for _ in 0..RESPONSE_COUNT {
            send_get(&endpoint).await.unwrap();
        }
        let refusal = Behaviour::Certify(RequestOutcome::Unknown(UnknownReason::Overloaded));
        group.lock_script().next_behaviours = vec![refusal; 3];
        send_get(&endpoint).await.unwrap();
        let token_count = consume_all_tokens(&endpoint.context.retry_budgets, &endpoint.service);
        assert!(token_count >= TOKENS_PER_RESPONSE * RESPONSE_COUNT, "{token_count} tokens");
    }
}
