//! Beryl's operations without skew. `experiments/minimal-executor` runs the same sequence.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use ssc_types::{Action, Bytes, MethodCall, PublicKey};

pub const FEED: &[u8] = include_bytes!("../../../../examples/beryl/modules/feed.wasm");
/// Each role with its module and the arguments of its `init`.
pub const MODULES: [(&str, &[u8], &[u32]); 4] = [
    ("profile", include_bytes!("../../../../examples/beryl/modules/profile.wasm"), &[]),
    ("feed", FEED, &[64]),
    ("room", include_bytes!("../../../../examples/beryl/modules/room.wasm"), &[64]),
    ("payments", include_bytes!("../../../../examples/beryl/modules/payments.wasm"), &[64]),
];
pub const SERVICE_COUNT_PER_ROLE_AND_GROUP: u32 = 222;
pub const ROUND_COUNT: u32 = 100;

/// Each case with its operations per group and block, and its weight in `peak`.
pub const CASES: [(&str, u32, u32); 10] = [
    ("set_profile", 500, 30),
    ("chat_direct", 500, 30),
    ("chat", 250, 22),
    ("transfer", 50, 4),
    ("post", 25, 14),
    ("read_profile", 500, 60),
    ("read_feed", 500, 140),
    ("hot_room", 100, 0),
    ("peak", 375, 0),
    // It is the last, because a room emits events from its first subscription on.
    ("chat_events", 250, 0),
];

/// Two builds that run on one core at the same time get comparable CPU times, however loaded the host is.
pub fn measure_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

pub fn build_call(service: &str, method: &str, arguments: impl Serialize) -> MethodCall {
    let argument = ssc_sdk::cbor::encode(&arguments).into();
    MethodCall { service: service.parse().unwrap(), method: method.parse().unwrap(), argument }
}

fn build_query(service: &str, method: &str, arguments: impl Serialize) -> (Option<PublicKey>, Action) {
    (None, Action::Query(build_call(service, method, arguments)))
}

pub struct Workload {
    random: ChaCha8Rng,
    user: PublicKey,
    pub service_count: u32,
    /// The pages per profile service that the operations use.
    pub page_count: u32,
}

impl Workload {
    pub fn new(user: PublicKey, service_count: u32) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(1), user, service_count, page_count: 64 }
    }

    pub fn list_names(&self, role: &str) -> Vec<String> {
        let count = if role == "payments" { 1 } else { self.service_count };
        (0..count).map(|index| format!("beryl/{role}/{index}")).collect()
    }

    fn build_update(&self, service: &str, method: &str, arguments: impl Serialize) -> (Option<PublicKey>, Action) {
        (Some(self.user), Action::Update(build_call(service, method, arguments)))
    }

    fn draw_log_uniform(&mut self, minimum: f64, maximum: f64) -> usize {
        self.random.random_range(minimum.ln()..maximum.ln()).exp() as usize
    }

    /// Returns the sender and the action of the next operation of `case`.
    pub fn draw_operation(&mut self, case: &str) -> (Option<PublicKey>, Action) {
        let [index, other] = [(); 2].map(|()| self.random.random_range(0..self.service_count));
        let [profile, feed, room] = ["profile", "feed", "room"].map(|role| format!("beryl/{role}/{index}"));
        let (id, page, user) = (
            self.random.random::<u64>(),
            self.random.random_range(0..self.page_count),
            Bytes::copy_from_slice(&self.user.0),
        );
        let max_bytes = if matches!(case, "post" | "hot_room") { 280.0 } else { 1024.0 };
        let text = Bytes::from(vec![b'x'; self.draw_log_uniform(32.0, max_bytes)]);
        match case {
            "set_profile" => self.build_update(&profile, "set_profile", (id, page, text)),
            "chat_direct" => self.build_update(&room, "send_message", (id, text)),
            "chat" | "chat_events" => self.build_update(&profile, "send_chat", (id, other, text)),
            "hot_room" => self.build_update(&profile, "send_chat", (id, 0, text)),
            "transfer" => self.build_update(&profile, "transfer", (id, 0, other, user, 1, text.slice(..32))),
            "post" => {
                let target_count = self.draw_log_uniform(1.0, 106.0);
                let targets: Vec<_> =
                    (0..target_count).map(|_| self.random.random_range(0..self.service_count)).collect();
                self.build_update(&feed, "post", (id, targets, text))
            }
            "read_profile" => build_query(&profile, "get_profile", (user, page)),
            "read_feed" => build_query(&feed, "get_latest", ()),
            _ => {
                let (case, ..) = CASES.choose_weighted(&mut self.random, |(.., weight)| *weight).unwrap();
                self.draw_operation(case)
            }
        }
    }
}
