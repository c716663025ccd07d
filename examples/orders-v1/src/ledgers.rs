//! Types whose second version makes map keys equal, and whose third version reuses an alias.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::transfers::Versioned;

pub type Pockets = Versioned<BTreeMap<OldPocket, Vec<u64>>, BTreeMap<NewPocket, Vec<u64>>>;
pub type TagCounts = Versioned<NestedCounts<String>, NestedCounts<LowercaseTag>>;
pub type Plan = Versioned<OldPlan, NewPlan, b'3'>;
type NestedCounts<Key> = BTreeMap<Key, BTreeMap<Key, u64>>;

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OldPocket {
    Bonus,
    Promotion,
    Cash,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NewPocket {
    #[serde(alias = "Bonus")]
    Promotion,
    Cash,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String")]
pub struct LowercaseTag(String);

impl From<String> for LowercaseTag {
    fn from(text: String) -> Self {
        Self(text.to_ascii_lowercase())
    }
}

#[derive(Serialize, Deserialize)]
pub enum OldPlan {
    #[serde(alias = "Pro", alias = "Team", alias = "Extra")]
    Plus,
    Basic,
    Custom {
        #[serde(default, alias = "amount", alias = "price", alias = "total")]
        cents: u64,
    },
}

/// Only the aliases `Extra` and `total` keep their meaning.
#[derive(Serialize, Deserialize)]
pub enum NewPlan {
    #[serde(alias = "Extra")]
    Plus,
    Pro,
    #[serde(alias = "Team")]
    Basic,
    Custom {
        #[serde(default, alias = "total")]
        cents: u64,
        #[serde(default, alias = "price")]
        amount: u64,
    },
}

/// No format shows its plan.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Subscription {
    Active { plan: Plan },
}
