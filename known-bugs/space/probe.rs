//! Writes rows, events and log lines, and sends calls.
use ssc_sdk::{Bytes, Cell, Map};

#[ssc_sdk::service]
pub struct Probe {
    rows: Map<u32, Bytes>,
    count: Cell<u64>,
}

#[ssc_sdk::service]
impl Probe {
    #[update]
    fn write_rows(&mut self, first_key: u32, row_count: u32, row_bytes: u32) {
        let value = Bytes::from(vec![7; row_bytes as usize]);
        (first_key..first_key + row_count).for_each(|key| self.rows.overwrite(&key, &value));
    }

    /// Runs `iteration_count` iterations of a loop, and increments the count.
    #[update]
    fn process_item(&mut self, iteration_count: u32, _item: Bytes) {
        (0..iteration_count).for_each(|index| _ = std::hint::black_box(index));
        self.count.update(|count| *count += 1);
    }

    /// Sends one-way calls until one is refused, and returns the number of accepted calls.
    #[update]
    fn send_items(&mut self, callee: String, call_count: u32, item_bytes: u32, iteration_count: u32) -> u32 {
        let item = Bytes::from(vec![0; item_bytes as usize]);
        (0..call_count).take_while(|_| ssc_sdk::send(&callee, "process_item", (iteration_count, &item)).is_ok()).count() as u32
    }

    #[update]
    async fn call_once(&mut self, callee: String) -> String {
        format!("{:?}", ssc_sdk::call::<Bytes>(&callee, "build_reply", (1u32,)).await.map(|reply| reply.len()))
    }

    #[update]
    fn build_reply(&self, reply_bytes: u32) -> Bytes {
        Bytes::from(vec![7; reply_bytes as usize])
    }

    /// Awaits one reply at a time, and returns the number of errors.
    #[update]
    async fn fetch_pages(&mut self, callee: String, page_count: u32, page_bytes: u32) -> (u32, String) {
        let mut errors = (0, String::new());
        for _ in 0..page_count {
            if let Err(error) = ssc_sdk::call::<Bytes>(&callee, "build_reply", (page_bytes,)).await {
                errors = (errors.0 + 1, format!("{error:?}"));
            }
        }
        errors
    }

    /// Starts an invocation that awaits `call_count` calls whose arguments and replies have `item_bytes`.
    #[update]
    fn send_conversions(&mut self, callee: String, call_count: u32, item_bytes: u32) {
        ssc_sdk::set_timer("await_conversions", (callee, call_count, item_bytes), 0).unwrap();
    }

    #[update]
    async fn await_conversions(&mut self, callee: String, call_count: u32, item_bytes: u32) {
        let item = Bytes::from(vec![0; item_bytes as usize]);
        for call in Vec::from_iter((0..call_count).map(|_| ssc_sdk::call::<Bytes>(&callee, "convert_item", (&item,)))) {
            if call.await.is_ok() {
                self.count.update(|count| *count += 1);
            }
        }
    }

    #[update]
    fn convert_item(&self, item: Bytes) -> Bytes {
        item
    }

    /// Logs `line_count` lines of 1,000 bytes, and repeats that in a timer.
    #[update]
    fn log_lines(&mut self, line_count: u32, repetition_count: u32) {
        let line = "x".repeat(1000);
        (0..line_count).for_each(|_| ssc_sdk::log!("{line}"));
        if repetition_count > 0 {
            ssc_sdk::set_timer("log_lines", (line_count, repetition_count - 1), 0).unwrap();
        }
    }

    #[update]
    fn emit_events(&mut self, event_count: u32, event_bytes: u32) {
        let event = Bytes::from(vec![7; event_bytes as usize]);
        (0..event_count).for_each(|_| _ = ssc_sdk::emit_event(&event));
    }

    #[query]
    fn authorize_subscription(&self) -> bool {
        true
    }

    #[query]
    fn count_keys(&self, first_key: u32, key_count: u32, stride: u32, lookup_count: u32) -> u32 {
        (0..lookup_count).filter(|index| self.rows.contains_key(&(first_key + index % key_count * stride))).count() as u32
    }

    /// Sends one-way calls of `store_item` until one is refused, and returns the number of accepted calls.
    #[update]
    fn send_stored_items(&mut self, callee: String, call_count: u32, item_bytes: u32, iteration_count: u32) -> u32 {
        let item = Bytes::from(vec![0; item_bytes as usize]);
        (0..call_count).take_while(|_| ssc_sdk::send(&callee, "store_item", (iteration_count, &item)).is_ok()).count() as u32
    }

    /// Stores a new row of 8 bytes, and increments the count.
    #[update]
    fn store_item(&mut self, iteration_count: u32, _item: Bytes) {
        (0..iteration_count).for_each(|index| _ = std::hint::black_box(index));
        self.rows.overwrite(&(self.count.get().unwrap_or(0) as u32), &Bytes::from(vec![7; 8]));
        self.count.update(|count| *count += 1);
    }

    #[update]
    async fn await_delayed_reply(&mut self, callee: String, delay_ms: u64) -> bool {
        ssc_sdk::call::<()>(&callee, "delay_reply", (delay_ms,)).await.is_ok()
    }

    #[update]
    async fn delay_reply(&mut self, delay_ms: u64) {
        ssc_sdk::sleep(delay_ms).await.unwrap();
    }

    #[query]
    fn get_count(&self) -> u64 {
        self.count.get().unwrap_or(0)
    }
}
