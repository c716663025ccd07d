#![allow(unused)]
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Serialize, Deserialize, Clone)]
#[serde(untagged)]
pub enum Entry {
    Note { note: String },
    #[cfg(feature = "v2")]
    Refund { amount: u64, order: Option<u64> },
    Deposit { amount: u64 },
    Fee { fee: u64 },
}
#[derive(Serialize, Deserialize, Clone)]
#[serde(try_from = "Vec<(u32, Entry)>")]
pub struct Record(Vec<(u32, Entry)>);

impl TryFrom<Vec<(u32, Entry)>> for Record {
    type Error = &'static str;

    fn try_from(entries: Vec<(u32, Entry)>) -> Result<Self, Self::Error> {
        let is_valid = entries.len() >= 2 && entries.windows(2).all(|pair| pair[1].0 == pair[0].0 + 1);
        is_valid.then_some(Self(entries)).ok_or("expected at least 2 entries with consecutive numbers")
    }
}

#[ssc_sdk::service]
pub struct Store {
    records: Map<u64, Record>,
}

#[ssc_sdk::service]
impl Store {
    #[update]
    fn ping(&mut self) -> [bool; 2] {
        [cfg!(feature = "v1"), cfg!(feature = "v2")]
    }
    #[update]
    fn put_record(&mut self, record: Record) {
        self.records.overwrite(&0, &record);
    }
    #[update]
    fn schedule_record(&mut self, delay_ms: u64, record: Record) {
        StoreClient::schedule_after_ms(delay_ms).put_record(record).unwrap();
    }
    #[query]
    fn get_record(&self) -> Option<Record> {
        self.records.get(&0)
    }
}
