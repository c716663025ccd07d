//! The promises, as checks of a [`History`] against a [`StoredState`], and a planted violation of each.

use std::collections::{BTreeMap, BTreeSet};

use super::history::*;

/// The name of a broken promise, and the evidence.
type Violation = (&'static str, String);

macro_rules! require {
    ($promise:literal, $condition:expr, $evidence:expr) => {
        if !$condition {
            return Err(($promise, format!("{:?}", $evidence)));
        }
    };
}

pub fn check_promises(history: &History, state: &StoredState) -> Result<(), Violation> {
    check_external_calls(history, state)?;
    check_draws(history, state)?;
    check_webhooks(history, state)?;
    check_signals(state)?;
    history.downloads.iter().try_for_each(check_download)?;
    check_timer(state)?;
    check_erasure(history, state)
}

fn check_external_calls(history: &History, state: &StoredState) -> Result<(), Violation> {
    let (mut attempts_by_body, mut bodies_by_key) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for attempt in &history.attempts {
        require!("below the URL", attempt.path == "/v1/charges" && attempt.has_secret, attempt);
        let attempts = attempts_by_body.entry(&attempt.body).or_default();
        attempts.push(attempt);
        let body = *bodies_by_key.entry(&attempt.idempotency_key).or_insert(&attempt.body);
        require!("one key", attempts[0].idempotency_key == attempt.idempotency_key && *body == attempt.body, attempts);
    }
    for (id, (order, _)) in history.orders.iter().filter(|(_, (_, time))| *time < state.cut_time) {
        let stored = state.orders.get(id);
        require!("one result", stored.is_some_and(|stored| stored.charge == order.charge), (order, stored));
    }
    for order in state.orders.values() {
        let attempts = attempts_by_body.remove(&order.request).unwrap_or_default();
        match &*order.charge {
            "not sent" => require!("rejected is unsent", attempts.is_empty(), (order, attempts)),
            "unknown" => {}
            response => {
                let is_final = ["200", "307"].iter().any(|status| response.starts_with(status));
                let is_genuine = attempts.iter().any(|attempt| attempt.response == response);
                require!("genuine response", is_final && is_genuine, (order, attempts));
            }
        }
    }
    require!("committed before sent", state.is_restored || attempts_by_body.is_empty(), attempts_by_body);
    Ok(())
}

fn check_draws(history: &History, state: &StoredState) -> Result<(), Violation> {
    let coupons = BTreeSet::from_iter(state.orders.values().map(|order| &order.coupon));
    require!("distinct draws", coupons.len() == state.orders.len(), coupons.len());
    for (id, (order, _)) in history.orders.iter().filter(|(_, (_, time))| *time < state.cut_time) {
        require!("one value", state.orders[id].coupon == order.coupon, (order, &state.orders[id]));
    }
    // Each of the 256 bits may deviate by 7 standard deviations, which a fair coin does in one of 10^9 runs.
    let values = Vec::from_iter(coupons.iter().map(|coupon| hex::decode(coupon).unwrap()));
    for bit in 0..256 {
        let one_count = values.iter().filter(|value| value[bit / 8] >> (bit % 8) & 1 == 1).count();
        let deviation = (2 * one_count).abs_diff(values.len());
        require!("uniform bits", deviation.pow(2) <= 49 * values.len(), (bit, one_count, values.len()));
    }
    Ok(())
}

fn check_webhooks(history: &History, state: &StoredState) -> Result<(), Violation> {
    for webhook in &history.webhooks {
        let run_count = state.deliveries.get(&webhook.key).map_or(0, |delivery| delivery.run_count);
        require!("at most once", run_count <= 1, (webhook, run_count));
        let is_refused = run_count == 0 && webhook.status != Some(204);
        require!(
            "verified signature",
            if webhook.has_valid_signature { webhook.status != Some(401) } else { is_refused },
            webhook
        );
        let is_acknowledged = webhook.status == Some(204) && webhook.end_time < state.cut_time;
        require!("durable webhook", run_count == 1 || !is_acknowledged, webhook);
    }
    Ok(())
}

fn check_signals(state: &StoredState) -> Result<(), Violation> {
    for (&id, order) in &state.orders {
        let deliveries = Vec::from_iter(state.deliveries.range((id, 0)..(id + 1, 0)).map(|(_, delivery)| delivery));
        let sent_count: u64 = deliveries.iter().map(|delivery| delivery.run_count).sum();
        let pending_count = state.pending_signal_counts[&id];
        require!(
            "taken once",
            sent_count == u64::from(order.has_signal) + pending_count,
            (order, deliveries, pending_count)
        );
        let is_in_time = deliveries.iter().any(|delivery| delivery.time_ms < order.deadline_ms);
        require!("signal wakes", order.has_signal || !is_in_time, (order, deliveries));
    }
    Ok(())
}

fn check_download(download: &Download) -> Result<(), Violation> {
    let Download { version, version_bounds: (min_version, max_version), requested_range, .. } = *download;
    require!("fresh GET", (min_version..=max_version).contains(&version), download);
    let (status, (start, end)) = match requested_range {
        _ if download.cached_version == Some(version) => (304, (0, 0)),
        Some((start, end)) => (206, (start, end.min(IMAGE_BYTES))),
        None => (200, (0, IMAGE_BYTES)),
    };
    let content_range = (status == 206).then(|| format!("bytes {start}-{}/{IMAGE_BYTES}", end - 1));
    require!("conditions", (download.status, &download.content_range) == (status, &content_range), download);
    let mut offset = start;
    for &(byte, length) in &download.byte_runs {
        let index = offset / CHUNK_BYTES;
        offset += length;
        require!("one ETag", byte == (version + index) as u8 && offset <= end.min((index + 1) * CHUNK_BYTES), download);
    }
    require!("whole body or error", offset == end || !download.is_complete, download);
    Ok(())
}

fn check_timer(state: &StoredState) -> Result<(), Violation> {
    let mut previous = (0, state.timer_start_ms);
    for &(time_ms, active_count) in &state.ticks {
        let occurrence = (time_ms - state.timer_start_ms) / TICK_INTERVAL_MS;
        require!("no overlap", active_count == 0, time_ms);
        require!("one run per occurrence", occurrence > previous.0, (state.timer_start_ms, previous, time_ms));
        previous = (occurrence, time_ms);
    }
    let last_webhook_ms = state.deliveries.values().map(|delivery| delivery.time_ms).max().unwrap_or_default();
    require!("no failure ends it", previous.1 > last_webhook_ms, (previous, last_webhook_ms));
    Ok(())
}

fn check_erasure(history: &History, state: &StoredState) -> Result<(), Violation> {
    for read @ &NoteRead { min_generation, reply: (first, last, log_length) } in &history.note_reads {
        require!("no erased row", first >= min_generation && first == last && log_length == first.min(1), read);
    }
    let min_generation = history.generation_times.iter().filter(|time| **time < state.cut_time).count() as u64;
    let generation = state.notes.first().map_or(0, |((generation, _), _)| *generation);
    let text = format!("secret of generation {generation}.");
    let expected = (0..NOTE_COUNT as u64).map(|index| ((generation, index), text.clone()));
    let is_exact = generation >= min_generation && expected.eq(state.notes.iter().cloned());
    require!("exact scan", is_exact, (generation, min_generation, state.notes.len()));
    require!("truncated log", state.note_log == [&*text], state.note_log);
    require!("purged events", state.first_event == text, state.first_event);
    require!("scrubbed files", state.unscrubbed_files.is_empty(), state.unscrubbed_files);
    Ok(())
}

fn find_order<'a>(state: &'a mut StoredState, charge: &str) -> &'a mut Order {
    state.orders.values_mut().find(|order| order.charge.starts_with(charge)).expect("an order has this result")
}

fn find_download(history: &mut History, status: u16) -> &mut Download {
    let mut downloads = history.downloads.iter_mut();
    downloads.find(|download| download.status == status && download.is_complete).expect("a download has this status")
}

/// Changes a valid record in one way per promise, and asserts that the checker names that promise.
pub fn verify_planted_violations(history: &History, state: &StoredState) {
    type Change = fn(&mut History, &mut StoredState);
    let violations: [(&str, Change); _] = [
        ("below the URL", |history, _| history.attempts[0].path = "/elsewhere".into()),
        ("one key", |history, _| {
            history.attempts.push(Attempt { idempotency_key: "a".into(), ..history.attempts[0].clone() })
        }),
        ("one result", |_, state| find_order(state, "200").charge = "unknown".into()),
        ("rejected is unsent", |history, state| {
            let body = find_order(state, "not sent").request.clone();
            history.attempts.push(Attempt { body, idempotency_key: "a".into(), ..history.attempts[0].clone() });
        }),
        ("genuine response", |history, _| history.attempts.iter_mut().for_each(|attempt| attempt.response.push('0'))),
        ("committed before sent", |history, _| {
            history.attempts.push(Attempt {
                body: "a".into(),
                idempotency_key: "a".into(),
                ..history.attempts[0].clone()
            });
        }),
        ("distinct draws", |_, state| find_order(state, "200").coupon = find_order(state, "not sent").coupon.clone()),
        ("one value", |_, state| find_order(state, "200").coupon = "00".repeat(32)),
        ("uniform bits", |history, state| {
            let orders = state.orders.values_mut().chain(history.orders.values_mut().map(|(order, _)| order));
            orders.for_each(|order| order.coupon.replace_range(..1, "0"));
        }),
        ("at most once", |_, state| state.deliveries.values_mut().for_each(|delivery| delivery.run_count = 2)),
        ("verified signature", |history, _| {
            history.webhooks.iter_mut().for_each(|webhook| webhook.has_valid_signature = false)
        }),
        ("durable webhook", |_, state| state.deliveries.clear()),
        ("taken once", |_, state| state.pending_signal_counts.values_mut().for_each(|count| *count += 1)),
        ("signal wakes", |_, state| {
            for (id, order) in &mut state.orders {
                *state.pending_signal_counts.get_mut(id).unwrap() += u64::from(std::mem::take(&mut order.has_signal));
            }
        }),
        ("fresh GET", |history, _| history.downloads[0].version_bounds.0 = history.downloads[0].version + 1),
        ("conditions", |history, _| find_download(history, 304).cached_version = None),
        ("one ETag", |history, _| find_download(history, 200).byte_runs[20].0 ^= 1),
        ("whole body or error", |history, _| _ = find_download(history, 206).byte_runs.pop()),
        ("no overlap", |_, state| state.ticks[5].1 = 1),
        ("one run per occurrence", |_, state| state.ticks.insert(5, state.ticks[5])),
        ("no failure ends it", |_, state| state.ticks.truncate(5)),
        ("no erased row", |history, _| history.note_reads.last_mut().unwrap().reply.0 -= 1),
        ("exact scan", |_, state| _ = state.notes.remove(1500)),
        ("truncated log", |_, state| state.note_log.push("a".into())),
        ("purged events", |_, state| state.first_event = "secret of generation 1.".into()),
        ("scrubbed files", |_, state| state.unscrubbed_files.push("log-1".into())),
    ];
    for (promise, plant_violation) in violations {
        let (mut history, mut state) = (history.clone(), state.clone());
        plant_violation(&mut history, &mut state);
        assert_eq!(check_promises(&history, &state).map_err(|(promise, _)| promise), Err(promise));
    }
}
