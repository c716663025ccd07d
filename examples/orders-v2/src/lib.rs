//! A faulty successor of `orders-v1`. Each of its changes abandons data or timers, if the service has any of that kind.

use std::collections::BTreeMap;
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

/// The only compatible changes.
#[derive(Serialize, Deserialize)]
pub struct Invoice {
    payment: Payment,
    #[serde(alias = "comment")]
    note: String,
    #[serde(default)]
    view_count: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Account {
    #[serde(default)]
    balance: u64,
    #[serde(flatten)]
    counters: BTreeMap<String, u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Refund {
    #[serde(default)]
    cents: u64,
    item_ids: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Recipient {
    Address(String),
    UserId(u64),
}

#[ssc_sdk::service]
pub struct Orders {
    next_order_id: Cell<u64>,
    settings: Cell<Settings>,
    payments: Map<u64, Payment>,
    quantities: Log<NonZeroU32>,
    expired_ids: Log<u64>,
    invoice: Cell<Invoice>,
    account: Cell<Account>,
}

#[ssc_sdk::service]
impl Orders {
    #[update]
    fn ship_order(&mut self, id: u8) {
        self.expired_ids.append(&id.into());
    }

    #[update]
    fn send_mail(&self, _recipients: Vec<Recipient>, _id: u8) {}

    #[update]
    fn refund_order(&self, _refund: Refund) {}

    #[update]
    fn move_order(&self, _target: u64, _source: u64) {}

    #[query]
    fn audit_order(&self, _id: u64) -> u64 {
        self.expired_ids.get_length()
    }
}
