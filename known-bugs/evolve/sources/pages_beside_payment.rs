use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Entry {
    Number(u64),
    Note(String),
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    number: usize,
    entries: Vec<Entry>,
}

/// The pages are numbered from 0. Both versions have this type.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Vec<Page>")]
pub struct Book(Vec<Page>);

impl TryFrom<Vec<Page>> for Book {
    type Error = &'static str;
    fn try_from(pages: Vec<Page>) -> Result<Self, Self::Error> {
        let is_numbered = pages.iter().enumerate().all(|(index, page)| page.number == index);
        if is_numbered { Ok(Self(pages)) } else { Err("page.number must equal the index") }
    }
}

/// Version 2 reads each `Deposit` as a `Refund`.
#[derive(Serialize, Deserialize, Debug)]
#[serde(untagged)]
pub enum Payment {
    #[cfg(feature = "v2")]
    Refund { amount: u64 },
    Deposit { amount: u64 },
    Note(String),
}

#[ssc_sdk::service]
pub struct Store {
    books: Map<u64, Book>,
    payments: Map<u64, Payment>,
}

#[ssc_sdk::service]
impl Store {
    #[update]
    fn put_records(&mut self, book: Book, payment: Payment) {
        self.books.overwrite(&0, &book);
        self.payments.overwrite(&0, &payment);
    }
    #[query]
    fn describe_payment(&self) -> String {
        format!("{:?}", self.payments.get(&0).unwrap())
    }
}
