#![allow(unused)]
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Serialize, Deserialize, Clone)]
#[serde(untagged)]
pub enum Entry {
    #[cfg(feature = "v2")]
    Fee { fee: u64 },
    Deposit { amount: u64 },
    Note(String),
}

#[derive(Serialize, Deserialize, Clone)]
pub struct Page {
    number: usize,
    entries: Vec<Entry>,
}

/// The pages are numbered from 0.
#[derive(Serialize, Deserialize, Clone)]
#[serde(try_from = "Vec<Page>")]
pub struct Pages(Vec<Page>);

impl TryFrom<Vec<Page>> for Pages {
    type Error = &'static str;
    fn try_from(pages: Vec<Page>) -> Result<Self, Self::Error> {
        let is_numbered = pages.iter().enumerate().all(|(index, page)| page.number == index);
        if is_numbered { Ok(Self(pages)) } else { Err("page.number must equal the index") }
    }
}

pub type Record = Pages;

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
