//! Types whose versions 7 and 8 can write what version 6 does not read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::transfers::{OldItem, PayeeName, Versioned};

pub type Wallet =
    (Versioned<OldLine, Versioned<DefaultLine, SparseLine, b'8'>, b'7'>, Versioned<OldOwner, NewOwner, b'7'>);
pub type Holdings = Versioned<OldHoldings, NewHoldings, b'7'>;

#[derive(Serialize, Deserialize)]
pub struct OldLine {
    amount: u64,
    channel: String,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DefaultLine {
    amount: u64,
    channel: String,
}

#[derive(Serialize, Deserialize)]
pub struct SparseLine {
    amount: u64,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    channel: String,
}

/// Its format calls `rank` required.
#[derive(Serialize, Deserialize)]
pub struct OldOwner {
    name: PayeeName,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    rank: String,
}

#[derive(Serialize, Deserialize)]
pub struct NewOwner {
    name: PayeeName,
}

#[derive(Serialize, Deserialize)]
pub enum OldHoldings {
    Counts(BTreeMap<OldItem, u64>),
    Items(BTreeSet<OldItem>),
    Ids(BTreeSet<u64>),
}

#[derive(Serialize, Deserialize)]
pub enum NewHoldings {
    Counts(BTreeMap<SizedItem, u64>),
    Items(BTreeSet<SizedItem>),
    Ids(Vec<u64>),
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SizedItem {
    id: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum OpaqueHoldings {
    Active { holdings: Holdings },
}
