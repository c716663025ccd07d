#![allow(unused)]
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Serialize, Deserialize, Clone)]
pub enum Stored {
    V1 { attributes: BTreeMap<String, String> },
    #[cfg(feature = "v2")]
    V2 { email: Option<String>, attributes: BTreeMap<String, String> },
}
#[derive(Serialize, Deserialize, Clone)]
#[serde(from = "Stored")]
pub struct Record(Stored);

impl From<Stored> for Record {
    fn from(stored: Stored) -> Self {
        Self(match stored {
            #[cfg(feature = "v2")]
            Stored::V1 { mut attributes } => Stored::V2 { email: attributes.remove("email"), attributes },
            stored => stored,
        })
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
    async fn put_after_call(&mut self, record: Record) {
        StoreClient::new("dev/callee").ping().await.unwrap();
        self.put_record(record);
    }
    #[query]
    fn get_record(&self) -> Option<Record> {
        self.records.get(&0)
    }
}
