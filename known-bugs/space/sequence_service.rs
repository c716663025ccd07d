//! Sends numbered calls, and counts their executions, order violations and responses.
use ssc_sdk::{Bytes, Map};

#[ssc_sdk::service]
pub struct Sequence {
    counts: Map<String, u64>,
}

impl Sequence {
    fn add_count(&mut self, name: &str, amount: u64) -> u64 {
        let count = self.counts.get(&name.to_owned()).unwrap_or(1 << 40) + amount;
        self.counts.overwrite(&name.to_owned(), &count);
        count
    }
}

#[ssc_sdk::service]
impl Sequence {
    /// Creates all counters with a fixed encoded size, so that no later update grows the storage.
    #[update]
    fn create_counts(&mut self) {
        for name in ["accepted", "ran", "last", "reordered", "replied", "failed", "failed_after_commit"] {
            self.add_count(name, 0);
        }
    }

    #[update]
    async fn send_calls(&mut self, callee: String, call_count: u32, argument_bytes: u32, reply_bytes: u32, sleep_ms: u64) {
        let (argument, mut calls) = (Bytes::from(vec![0; argument_bytes as usize]), Vec::new());
        for _ in 0..call_count {
            let call = ssc_sdk::call::<Bytes>(&callee, "receive_call", (self.add_count("accepted", 0) + 1, reply_bytes, sleep_ms, &argument));
            if call.get_refusal().is_some() {
                break;
            }
            self.add_count("accepted", 1);
            calls.push(call);
        }
        drop(argument);
        for call in calls {
            match call.await {
                Ok(_) => self.add_count("replied", 1),
                Err(error) if error.may_have_committed() => self.add_count("failed_after_commit", 1),
                Err(_) => self.add_count("failed", 1),
            };
        }
    }

    #[update]
    async fn receive_call(&mut self, number: u64, reply_bytes: u32, sleep_ms: u64, argument: Bytes) -> Bytes {
        drop(argument);
        (0..300_000).for_each(|index| _ = std::hint::black_box(index));
        let last = self.add_count("last", 0);
        self.add_count("reordered", u64::from(number <= last));
        self.add_count("last", number.saturating_sub(last));
        self.add_count("ran", 1);
        if sleep_ms > 0 {
            ssc_sdk::sleep(sleep_ms).await.unwrap();
        }
        Bytes::from(vec![7; reply_bytes as usize])
    }

    #[query]
    fn list_counts(&self) -> Vec<(String, u64)> {
        self.counts.iter().map(|(name, count)| (name, count - (1 << 40))).collect()
    }
}
