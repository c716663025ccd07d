#![allow(unused)]
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Deserialize)]
#[cfg_attr(feature = "control", serde(transparent))]
pub struct Metadata {
    payer: String,
}

#[derive(Deserialize)]
pub struct StoredRecord {
    amount: u64,
    #[cfg(feature = "v2")]
    #[serde(default)]
    tip: u64,
    #[cfg_attr(not(feature = "control"), serde(flatten))]
    #[cfg_attr(feature = "control", serde(rename = "payer"))]
    metadata: Metadata,
}

/// Version 2 adds `tip`.
#[derive(Serialize, Deserialize, Clone)]
#[serde(from = "StoredRecord")]
pub struct Record {
    amount: u64,
    #[cfg(feature = "v2")]
    tip: u64,
    payer: String,
}

impl From<StoredRecord> for Record {
    fn from(stored: StoredRecord) -> Self {
        Self {
            amount: stored.amount,
            #[cfg(feature = "v2")]
            tip: stored.tip,
            payer: stored.metadata.payer,
        }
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
    #[update]
    async fn get_after_call(&mut self) -> Option<Record> {
        StoreClient::new("dev/callee").ping().await.unwrap();
        self.records.get(&0)
    }
    #[query]
    fn get_record(&self) -> Option<Record> {
        self.records.get(&0)
    }
}
