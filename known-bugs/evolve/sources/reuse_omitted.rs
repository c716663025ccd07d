#![allow(unused)]
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Serialize, Deserialize, Clone)]
#[serde(tag = "kind")]
pub enum Record {
    Payment {
        #[cfg_attr(feature = "v1", serde(rename = "amount"))]
        #[cfg_attr(feature = "v2", serde(alias = "amount"))]
        #[cfg_attr(not(feature = "control"), serde(skip_serializing_if = "Option::is_none"))]
        net: Option<u64>,
        #[cfg(feature = "v3")]
        amount: u64,
    },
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
