//! Types whose changes no format shows. A test derives the module of their second version by patching [`VERSION`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer, Serialize};

static VERSION: [u8; 23] = *b"transfer type version 1";
static NAME_RULE: [u8; 17] = *b"payee name rule 1";

/// Has the format and the encoding of the type that [`VERSION`] selects. `New` starts at the digit `FIRST_VERSION`.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Versioned<Old, New, const FIRST_VERSION: u8 = b'2'> {
    Old(Old),
    New(New),
}

impl<'de, Old: Deserialize<'de>, New: Deserialize<'de>, const FIRST_VERSION: u8> Deserialize<'de>
    for Versioned<Old, New, FIRST_VERSION>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match std::hint::black_box(&VERSION).last() < Some(&FIRST_VERSION) {
            true => Old::deserialize(deserializer).map(Self::Old),
            false => New::deserialize(deserializer).map(Self::New),
        }
    }
}

pub type Transfer = Versioned<OldTransfer, NewTransfer>;
pub type Status = Versioned<OldStatus, NewStatus>;
pub type Priority = Versioned<OldPriority, NewPriority>;
pub type Payee = Versioned<OldPayee, NewPayee>;
pub type ItemIds = Versioned<Vec<u32>, BTreeSet<u32>>;
pub type Items = Versioned<Vec<NewItem>, BTreeSet<OldItem>>;
pub type Receipt = Versioned<OldReceipt, NewReceipt>;
pub type Quantity = Versioned<u32, std::num::NonZeroU32>;

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum OldTransfer {
    Open {
        #[serde(default)]
        amount: u64,
    },
    Split {
        shares: BTreeMap<OldCurrency, u64>,
    },
    Rate {
        value: f64,
    },
    Batch {
        items: BTreeMap<String, OldItem>,
    },
    Fee {
        #[serde(default)]
        amount: u64,
        #[serde(flatten)]
        extra: BTreeMap<String, u64>,
    },
    Note {
        shares: BTreeMap<String, u64>,
    },
    Invoice {
        #[serde(flatten)]
        price: Option<OldPrice>,
    },
    Sale {
        offer: Offer<OldPrice>,
    },
    Card {
        cents: u64,
    },
    Tip {
        #[serde(flatten)]
        extra: BTreeMap<String, u64>,
    },
    Bid {
        offer: OpenOffer<OldPrice>,
    },
    Debit {
        #[serde(skip_serializing_if = "Option::is_none")]
        amount: Option<u64>,
    },
    Credit {
        #[serde(skip_serializing_if = "Option::is_none")]
        amount: Option<u64>,
        #[serde(flatten)]
        extra: BTreeMap<String, u64>,
    },
    Booking {
        postings: Vec<Posting<u32>>,
    },
    Auction {
        offers: Vec<OpenOffer<NotedPrice<u32>>>,
    },
    Gift {},
    Bundle {
        transfers: Vec<OldTransfer>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum NewTransfer {
    Open {
        #[serde(default, alias = "amount")]
        cents: u64,
    },
    Split {
        shares: BTreeMap<NewCurrency, u64>,
    },
    Rate {
        value: f32,
    },
    Batch {
        items: BTreeMap<String, NewItem>,
    },
    Fee {
        #[serde(default, alias = "amount")]
        cents: u64,
        #[serde(flatten)]
        extra: BTreeMap<String, u64>,
    },
    Note {
        shares: BTreeMap<String, u64>,
    },
    Invoice {
        #[serde(flatten)]
        price: Option<NewPrice>,
    },
    Sale {
        offer: Offer<NewPrice>,
    },
    Card {
        cents: u64,
        fee: u64,
    },
    Tip {
        #[serde(skip_serializing_if = "Option::is_none")]
        rank: Option<u64>,
        #[serde(flatten)]
        extra: BTreeMap<String, u64>,
    },
    Bid {
        offer: OpenOffer<NewPrice>,
    },
    Debit {
        #[serde(alias = "amount", skip_serializing_if = "Option::is_none")]
        cents: Option<u64>,
    },
    Credit {
        #[serde(alias = "amount", skip_serializing_if = "Option::is_none")]
        cents: Option<u64>,
        #[serde(flatten)]
        extra: BTreeMap<String, u64>,
    },
    Booking {
        postings: Vec<Posting<Option<u32>>>,
    },
    Auction {
        offers: Vec<OpenOffer<NotedPrice<u64>>>,
    },
    Gift {
        #[serde(default)]
        cents: u64,
    },
    Bundle {
        transfers: Vec<NewTransfer>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct OldPrice {
    amount: u64,
}

#[derive(Serialize, Deserialize)]
pub struct NewPrice {
    #[serde(alias = "amount")]
    cents: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Offer<Price> {
    Priced(Price),
    Free {},
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum OpenOffer<Price> {
    Priced(Price),
    Other(BTreeMap<String, u64>),
}

#[derive(Serialize, Deserialize)]
pub struct NotedPrice<Amount> {
    amount: Amount,
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Posting<Order> {
    Refund { amount: u64, order: Order },
    Deposit { amount: u64 },
}

#[derive(Serialize, Deserialize)]
pub enum OldPriority {
    Low,
    #[serde(other)]
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub enum NewPriority {
    Low,
    High,
    #[serde(other)]
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub enum OldStatus {
    Open,
    Paid,
    #[serde(other)]
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub enum NewStatus {
    #[serde(alias = "Open")]
    Unpaid,
    Refunded,
    #[serde(alias = "Settled")]
    Paid,
    #[serde(other)]
    Unknown,
}

/// It has both names of the variant that [`NewStatus`] renames.
#[derive(Serialize, Deserialize)]
pub enum Reminder {
    Open,
    Unpaid,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OldCurrency {
    Euro,
    Pound,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NewCurrency {
    Euro,
    #[serde(other)]
    Unknown,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OldItem {
    id: u64,
}

#[derive(Serialize, Deserialize)]
pub struct NewItem {
    pub id: u64,
    pub comment: Option<String>,
}

/// It rejects every sample of the tracer, so both versions of [`Payee`] have one format. With [`NAME_RULE`] 2, it rejects
/// only the empty text. With rule 3, it panics on a short one.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct PayeeName(String);

impl TryFrom<String> for PayeeName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_valid = match std::hint::black_box(&NAME_RULE).last() {
            Some(b'1') => text.starts_with("payee"),
            Some(b'2') => !text.is_empty(),
            _ => !text.is_empty() && &text[..5] == "payee",
        };
        if is_valid { Ok(Self(text)) } else { Err("the name is invalid") }
    }
}

#[derive(Serialize, Deserialize)]
pub struct OldPayee {
    name: PayeeName,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    account_ids: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct NewPayee {
    name: PayeeName,
    account_ids: Vec<u64>,
}

/// Its format shows the field that [`NewReceipt`] lacks.
#[derive(Serialize, Deserialize)]
pub struct OldReceipt {
    pub reference: Option<String>,
    pub transfer: Transfer,
}

#[derive(Serialize, Deserialize)]
pub struct NewReceipt {
    transfer: Transfer,
}

/// All its fields are required.
#[derive(Serialize, Deserialize)]
pub struct Audience {
    pub owner: String,
    pub member_ids: Vec<u32>,
    pub title: String,
    pub time_ms: u64,
    pub is_public: bool,
}
