//! A faulty successor of `orders-v1`. Each of its changes abandons data or timers, if the service has any of that kind.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use ssc_sdk::{Cell, Log, Map};

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Payment {
    Cash,
    Card { digits: Option<String> },
}

#[derive(Serialize, Deserialize)]
pub struct Settings {
    max_count: Option<u32>,
}

#[ssc_sdk::service]
pub struct Orders {
    next_order_id: Cell<u64>,
    settings: Cell<Settings>,
    payments: Map<u64, Payment>,
    quantities: Log<NonZeroU32>,
    expired_ids: Log<u64>,
}

#[ssc_sdk::service]
impl Orders {
    #[update]
    fn ship_order(&mut self, id: u8) {
        self.expired_ids.append(&id.into());
    }

    #[query]
    fn audit_order(&self, _id: u64) -> u64 {
        self.expired_ids.get_length()
    }
}
