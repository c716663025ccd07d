//! Exposes every feature of the SDK to the end-to-end tests. It admits every account.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Bound;
use std::pin::pin;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use ssc_sdk::storage::Field;
use ssc_sdk::{
    Bytes, CallError, Caller, Cell, Dynamic, Key, Log, Map, Refusal, ServiceName, TailCall, UnknownFields, Value, join,
    join_all, sleep,
};

/// The methods that instances call on each other.
#[ssc_sdk::interface]
pub trait Peer {
    #[update]
    fn append(text: String) -> u64;
    #[update]
    fn append_after_sleep(text: String, duration_ms: u64) -> u64;
    #[update]
    fn count_hops(route: Vec<ServiceName>) -> Result<u32, CallError>;
    #[update]
    fn record_caller();
    #[query]
    fn get_context() -> Context;
}

#[derive(Value)]
pub struct Context {
    caller: Caller,
    name: ServiceName,
    time_ms: u64,
}

#[derive(Value)]
pub struct Sample {
    unsigned: u64,
    signed: i64,
    wide: u128,
    float: f64,
    text: String,
    bytes: Bytes,
    by_number: BTreeMap<i32, Option<()>>,
}

#[derive(Key, Value)]
pub struct Score(i32);

#[derive(Default, Value)]
pub struct OldRecord {
    count: u32,
    unknown: UnknownFields,
}

#[derive(Value)]
pub struct NewRecord {
    count: u32,
    note: Option<String>,
}

type TextResult<T> = Result<T, String>;

#[ssc_sdk::service]
pub struct TestService {
    lines: Log<String>,
    scores: Map<(String, Score), u32>,
    numbers: Map<u32, u32>,
    records: Map<String, OldRecord>,
    /// The same keys as in the counter example, so that an upgrade from it keeps the count.
    #[storage(name = "count")]
    renamed_count: Cell<u64>,
    blob: Cell<Bytes>,
    denied_subscribers: Cell<Vec<Caller>>,
    lost_devices: Cell<Vec<ssc_sdk::PublicKey>>,
}

/// Returns `records` as a newer version of the service would declare it.
fn open_new_records() -> Map<String, NewRecord> {
    Field::open("records\0")
}

fn compute_depth(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(compute_depth(depth + 1)) + 1 }
}

#[ssc_sdk::service(implements(Peer))]
impl TestService {
    #[init]
    fn initialize(&mut self, line: Option<String>) {
        self.lines.append(&line.unwrap_or_else(|| "init".into()));
    }

    #[post_upgrade]
    fn finish_upgrade(&mut self, error: Option<String>) -> TextResult<()> {
        self.lines.append(&"post_upgrade".into());
        error.map_or(Ok(()), Err)
    }

    #[query]
    fn get_context(&self) -> Context {
        ssc_sdk::log!("context of {}", ssc_sdk::get_service_name());
        Context { caller: ssc_sdk::get_caller(), name: ssc_sdk::get_service_name(), time_ms: ssc_sdk::get_time_ms() }
    }

    #[query]
    fn echo(&self, sample: Sample) -> Sample {
        sample
    }

    #[query]
    fn get_count(&self) -> Option<u64> {
        self.renamed_count.get()
    }

    #[update]
    fn clear_count(&mut self) {
        self.renamed_count.clear();
    }

    #[update]
    fn replace_blob(&mut self, blob: Bytes) -> Option<Bytes> {
        let previous = self.blob.get();
        self.blob.overwrite(&blob);
        previous
    }

    #[update]
    fn append(&mut self, text: String) -> u64 {
        self.lines.append(&text)
    }

    #[update]
    fn record_caller(&mut self) {
        self.append(format!("{:?}", ssc_sdk::get_caller()));
    }

    /// Refuses lost devices, and any device that would emit more than one event.
    #[authorize]
    fn authorize(&self, request: ssc_sdk::Request) -> TextResult<()> {
        let Some(device) = ssc_sdk::get_device() else { return Ok(()) };
        if self.lost_devices.get().unwrap_or_default().contains(&device) {
            let kind = if request.is_query() { "query" } else { "update" };
            return Err(format!("a lost device has sent the {kind} {}", request.get_method()));
        }
        match request.get_parameter::<u32>("event_count") {
            Some(event_count @ 2..) => Err(format!("a device may not emit {event_count} events")),
            _ => Ok(()),
        }
    }

    #[update]
    fn set_lost_devices(&mut self, devices: Vec<ssc_sdk::PublicKey>) {
        self.lost_devices.overwrite(&devices);
        ssc_sdk::revoke_subscriptions();
    }

    #[query]
    fn get_device(&self) -> Option<ssc_sdk::PublicKey> {
        ssc_sdk::get_device()
    }

    /// Emits `text`, repeated `repeat_count` times, as each of `event_count` events. Returns the last index.
    #[update]
    fn emit_events(&mut self, text: String, repeat_count: u32, event_count: u32) -> Option<u64> {
        let event = text.repeat(repeat_count as usize);
        (0..event_count).fold(None, |_, _| Some(ssc_sdk::emit_event(&event)))
    }

    /// Emits one event per transaction, and never returns.
    #[update]
    async fn emit_continuously(&mut self) {
        while sleep(0).await.is_ok() {
            ssc_sdk::emit_event("continuous");
        }
    }

    #[update]
    fn emit_and_fail(&mut self, should_panic: bool) -> TextResult<()> {
        ssc_sdk::emit_event("discarded");
        ssc_sdk::revoke_subscriptions();
        assert!(!should_panic, "planned panic");
        Err("planned error".into())
    }

    /// Emits `secret`, which none of `callers` may receive.
    #[update]
    fn deny_subscribers(&mut self, callers: Vec<Caller>, secret: String) {
        ssc_sdk::emit_event(&secret);
        self.denied_subscribers.set(&callers);
        ssc_sdk::revoke_subscriptions();
    }

    #[query]
    fn authorize_subscription(&self) -> bool {
        !self.denied_subscribers.get().unwrap_or_default().contains(&ssc_sdk::get_caller())
    }

    #[query]
    fn list_lines(&self) -> Vec<String> {
        self.lines.iter().map(|(_, line)| line).collect()
    }

    #[query]
    fn read_log(&self, index: u64) -> (u64, Option<String>, Vec<(u64, String)>) {
        (self.lines.get_length(), self.lines.get(index), self.lines.iter_latest(2).collect())
    }

    #[update]
    fn set_scores(&mut self, entries: Vec<((String, Score), Option<u32>)>) {
        for (key, value) in entries {
            match value {
                Some(value) => self.scores.insert(&key, &value),
                None => self.scores.remove(&key),
            }
        }
    }

    #[query]
    fn list_scores(&self, player: Option<String>) -> Vec<((String, Score), u32)> {
        player.map_or_else(|| self.scores.iter(), |player| self.scores.iter_prefix(&player)).collect()
    }

    #[update]
    fn set_numbers(&mut self, keys: Vec<u32>, value: u32) {
        keys.iter().for_each(|key| self.numbers.insert(key, &value));
    }

    /// Takes keys from the back wherever `directions`, which repeats, is true.
    #[query]
    fn scan_numbers(&self, start: Bound<u32>, end: Bound<u32>, directions: Vec<bool>, limit: Option<u32>) -> Vec<u32> {
        let mut range = self.numbers.iter_range((start, end));
        if let Some(limit) = limit {
            range = range.with_limit(limit);
        }
        let entries =
            directions.iter().cycle().map_while(|is_back| if *is_back { range.next_back() } else { range.next() });
        entries.map(|(key, _)| key).collect()
    }

    /// Holds an iterator across a call that sets all `keys` to `value`.
    #[update]
    async fn scan_across_await(&self, keys: Vec<u32>, value: u32) -> Result<Vec<(u32, u32)>, CallError> {
        let mut range = self.numbers.iter();
        let first = range.next();
        ssc_sdk::call::<()>(ssc_sdk::get_service_name(), "set_numbers", (keys, value)).await?;
        Ok(first.into_iter().chain(range).collect())
    }

    #[update]
    fn set_new_record(&mut self, key: String, record: NewRecord) {
        open_new_records().insert(&key, &record);
    }

    #[query]
    fn get_new_record(&self, key: String) -> Option<NewRecord> {
        open_new_records().get(&key)
    }

    /// Increments the count through each kind of write.
    #[update]
    fn increment_old_record(&mut self, key: String) -> bool {
        let did_exist = self.records.contains_key(key.as_str());
        self.records.update_existing(&key, |record| record.count += 1);
        self.records.update(&key, |record| record.count += 1);
        let record = self.records.get(&key).unwrap_or_default();
        self.records.overwrite(&key, &OldRecord { count: record.count + 1, ..record });
        did_exist
    }

    /// Appends `text`, suspends if `should_suspend`, appends it again, and returns an error or panics.
    #[update]
    async fn append_and_fail(&mut self, text: String, should_suspend: bool, should_panic: bool) -> TextResult<()> {
        self.lines.append(&text);
        if should_suspend {
            sleep(0).await.map_err(|refusal| refusal.to_string())?;
        }
        self.lines.append(&text);
        assert!(!should_panic, "{text}");
        Err(text)
    }

    #[update]
    async fn append_after_sleep(&mut self, text: String, duration_ms: u64) -> u64 {
        let start_ms = ssc_sdk::get_time_ms();
        sleep(duration_ms).await.expect("the sleep is accepted");
        assert!(ssc_sdk::get_time_ms() >= start_ms + duration_ms);
        self.lines.append(&text)
    }

    /// Calls along `route`, which may contain cycles.
    #[update]
    async fn count_hops(&self, route: Vec<ServiceName>) -> Result<u32, CallError> {
        match route.split_first() {
            Some((next, remainder)) => Ok(PeerClient::new(next).count_hops(remainder).await?? + 1),
            None => Ok(0),
        }
    }

    /// Calls `method` with the arguments of `append_and_fail`.
    #[update]
    async fn forward(
        &self,
        peer: ServiceName,
        method: String,
        arguments: (String, bool, bool),
    ) -> Result<TextResult<()>, CallError> {
        ssc_sdk::call(peer, &method, arguments).await
    }

    /// Returns the result of any call.
    #[update]
    async fn await_call(&self, peer: ServiceName, method: String, arguments: Dynamic) -> Result<Dynamic, CallError> {
        ssc_sdk::call(peer, &method, arguments).await
    }

    /// Appends `text`, and returns it with the result of any call.
    #[update]
    fn make_tail_call(
        &mut self,
        text: String,
        peer: ServiceName,
        method: String,
        arguments: Dynamic,
    ) -> TailCall<String, Dynamic> {
        self.lines.append(&text);
        TailCall::new(text, ssc_sdk::call(peer, &method, arguments))
    }

    /// Sends a one-way call to `peer`, or without one sets a timer.
    #[update]
    fn start_unobserved(&self, peer: Option<ServiceName>, method: String, arguments: Dynamic) {
        let result = match peer {
            Some(peer) => ssc_sdk::send(peer, &method, arguments),
            None => ssc_sdk::set_timer(&method, arguments, 0),
        };
        result.expect("the call or the timer is accepted");
    }

    /// Sends a call, sleeps, and returns that call as a tail call. Another call and a sleep are still open then.
    #[update]
    async fn make_late_tail_call(
        &self,
        sleep_ms: u64,
        peer: ServiceName,
        method: String,
        arguments: Dynamic,
    ) -> Result<TailCall<(), Dynamic>, Refusal> {
        let call = ssc_sdk::call(&peer, &method, arguments);
        sleep(sleep_ms).await?;
        std::mem::forget((PeerClient::new(peer).get_context(), sleep(60_000)));
        Ok(TailCall::new((), call))
    }

    #[update]
    async fn expect_wrong_type(&self, peer: ServiceName) -> Result<bool, CallError> {
        ssc_sdk::call(peer, "append", ("wrong type",)).await
    }

    /// Appends the numbers below `count` to each peer, and joins the calls.
    #[update]
    async fn append_to_all(&self, peers: Vec<ServiceName>, count: u32) -> Vec<Result<u64, CallError>> {
        let clients: Vec<_> = peers.into_iter().map(PeerClient::new).collect();
        join_all((0..count).flat_map(|index| clients.iter().map(move |client| client.append(index.to_string())))).await
    }

    /// Sends five calls in different ways, and awaits them in another order.
    #[update]
    async fn send_in_order(&self, peer: ServiceName) -> Result<(u64, u64, Caller), CallError> {
        let client = PeerClient::new(&peer);
        let first = client.append("awaited last");
        client.clone().into_one_way().append("one-way")?;
        drop(client.append("dropped"));
        ssc_sdk::send(&peer, "append", ("untyped",))?;
        let (last_index, context) = join(client.append("awaited first"), client.get_context()).await;
        Ok((first.await?, last_index?, context?.caller))
    }

    /// Returns the `durations_ms` in the order in which calls that sleep for them respond.
    #[update]
    async fn collect_unordered(&self, peer: ServiceName, durations_ms: Vec<u64>) -> Vec<u64> {
        let client = &PeerClient::new(peer);
        let calls = durations_ms.into_iter().map(|duration_ms| async move {
            client.append_after_sleep("unordered", duration_ms).await.map_or(u64::MAX, |_| duration_ms)
        });
        calls.collect::<FuturesUnordered<_>>().collect().await
    }

    /// Returns `None` if a call that takes `duration_ms` has not responded after `timeout_ms`.
    #[update]
    async fn call_with_timeout(&self, peer: ServiceName, duration_ms: u64, timeout_ms: u64) -> Option<u64> {
        let call = PeerClient::new(peer).append_after_sleep("selected", duration_ms);
        let index = match select(pin!(call), pin!(sleep(timeout_ms))).await {
            Either::Left((result, _)) => result.ok(),
            Either::Right(_) => None,
        };
        sleep(0).await.ok().and(index)
    }

    #[update]
    async fn append_before(&self, peer: ServiceName, deadline_ms: u64) -> Result<u64, CallError> {
        PeerClient::new(peer).with_start_deadline_ms(deadline_ms).append("in time").await
    }

    /// Sends `count` one-way calls in order, waits for credit when refused, and returns the number of waits.
    #[update]
    async fn send_with_credit(&self, peer: ServiceName, count: u32) -> Result<u32, Refusal> {
        let client = PeerClient::new(&peer).into_one_way();
        let mut wait_count = 0;
        for index in 0..count {
            while let Err(refusal) = client.append(index.to_string()) {
                assert_eq!((refusal, ssc_sdk::get_credit(&peer)), (Refusal::NoCredit, 0));
                ssc_sdk::wait_for_credit(&peer, 16, 60_000).await?;
                wait_count += 1;
            }
        }
        Ok(wait_count)
    }

    /// Runs `count` calls that wait for credit, `concurrency` at a time, and sleeps after each. Returns their errors.
    #[update]
    async fn call_with_credit(
        &self,
        peer: ServiceName,
        count: u32,
        concurrency: usize,
        sleep_ms: Option<u64>,
    ) -> Vec<CallError> {
        let client = PeerClient::new(&peer).with_credit_timeout_ms(60_000);
        let calls = futures_util::stream::iter(0..count).map(|index| client.append_after_sleep(index.to_string(), 100));
        let (mut results, mut errors) = (calls.buffer_unordered(concurrency), Vec::new());
        while let Some(result) = results.next().await {
            errors.extend(result.err());
            if let Some(duration_ms) = sleep_ms {
                sleep(duration_ms).await.unwrap();
            }
        }
        errors
    }

    /// Returns whether `count` joined calls finish within `timeout_ms`, after a further await.
    #[update]
    async fn join_with_timeout(&self, peer: ServiceName, count: u32, timeout_ms: u64) -> bool {
        let client = PeerClient::new(peer);
        let calls = join_all((0..count).map(|_| client.append("joined")));
        let has_finished = matches!(select(pin!(calls), pin!(sleep(timeout_ms))).await, Either::Left(_));
        sleep(0).await.is_ok() && has_finished
    }

    /// Opens and drops `count` sleeps in each of `round_count` transactions, and then abandons one that it has polled.
    #[update]
    async fn abandon_sleeps(&self, round_count: u32, count: u32) {
        for _ in 0..round_count {
            (0..count).for_each(|_| drop(sleep(60_000)));
            select(pin!(sleep(60_000)), std::future::ready(())).await;
            sleep(0).await.unwrap();
        }
    }

    /// Reserves credit for `argument_bytes`, then sends `text`.
    #[update]
    async fn send_reserved(&self, peer: ServiceName, argument_bytes: usize, text_bytes: usize) -> Result<(), Refusal> {
        ssc_sdk::wait_for_credit(&peer, argument_bytes, 60_000).await?;
        PeerClient::new(&peer).into_one_way().append("x".repeat(text_bytes))
    }

    /// Sleeps while the result of a call to `method` remains untaken.
    #[update]
    async fn sleep_with_result(&self, peer: ServiceName, method: String, duration_ms: u64) -> Result<(), Refusal> {
        let _call = ssc_sdk::call::<()>(peer, &method, ());
        sleep(duration_ms).await
    }

    /// Sleeps `count` times while the result of a call to `method` remains untaken.
    #[update]
    async fn poll_with_result(&self, peer: ServiceName, method: String, count: u32) -> Result<(), Refusal> {
        let _call = ssc_sdk::call::<()>(peer, &method, ());
        for _ in 0..count {
            sleep(100).await?;
        }
        Ok(())
    }

    #[update]
    fn send_one_way(&self, peer: ServiceName, method: String) -> Result<(), Refusal> {
        ssc_sdk::send(peer, &method, ())
    }

    #[query]
    fn get_one_way_failure_count(&self) -> u64 {
        ssc_sdk::get_one_way_failure_count()
    }

    #[query]
    fn get_line_count(&self) -> u64 {
        self.lines.get_length()
    }

    #[update]
    fn get_credit(&self, peer: ServiceName) -> u32 {
        ssc_sdk::get_credit(peer)
    }

    #[update]
    fn set_timers(&self, delay_ms: u64, should_discard: bool) -> Result<(), Option<Refusal>> {
        ssc_sdk::set_timer("append", ("timer",), delay_ms)?;
        PeerClient::schedule_after_ms(delay_ms + 1).record_caller()?;
        if should_discard { Err(None) } else { Ok(()) }
    }

    /// Drops a large argument, then awaits.
    #[update]
    async fn sleep_without_payload(&self, payload: Bytes) -> Result<usize, Refusal> {
        let length = black_box(payload).len();
        sleep(0).await.map(|()| length)
    }

    /// Drops `count` small allocations, then awaits.
    #[update]
    async fn sleep_without_texts(&self, count: usize) -> Result<usize, Refusal> {
        let length = black_box(Vec::from_iter((0..count).map(|index| "x".repeat(1 + index % 40)))).len();
        sleep(0).await.map(|()| length)
    }

    /// Each batch frees its rows and a grown buffer, and keeps 100 bytes. Returns the size of the address range of the kept bytes.
    #[update]
    async fn summarize_batches(
        &self,
        batch_count: u32,
        row_count: u32,
        row_bytes: usize,
        buffer_bytes: usize,
    ) -> Result<usize, Refusal> {
        let build_row = |_| {
            let mut row = std::hint::black_box(vec![1u8; 100]);
            row.resize(row_bytes, 1);
            row
        };
        let mut summaries = Vec::new();
        for _ in 0..batch_count {
            let rows = Vec::from_iter((0..row_count).map(build_row));
            summaries.push(vec![1u8; 100]);
            let mut buffer = vec![1u8; 16];
            while buffer.len() < buffer_bytes {
                buffer.extend_from_within(..);
            }
            drop(std::hint::black_box((buffer, rows)));
            ssc_sdk::sleep(0).await?;
        }
        let addresses = summaries.iter().map(|summary| summary.as_ptr().addr());
        Ok(addresses.clone().max().unwrap_or(0) - addresses.min().unwrap_or(0))
    }

    #[update]
    async fn await_nothing(&self) {
        std::future::pending().await
    }

    #[update]
    fn loop_forever(&self) {
        while black_box(true) {}
    }

    #[update]
    fn recurse_forever(&self) -> u64 {
        compute_depth(0)
    }

    #[update]
    fn allocate_forever(&self) {
        loop {
            std::mem::forget(black_box(Vec::<u8>::with_capacity(1 << 20)));
        }
    }
}
