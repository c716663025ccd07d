//! A struct with a tagged enum, which loses an optional field in its second version and gets another in its third.

use serde::{Deserialize, Deserializer, Serialize};

use crate::Payment;

/// A test patches its digit.
static VERSION: [u8; 19] = *b"statement version 1";

#[derive(Serialize)]
#[serde(untagged)]
pub enum Statement {
    Original(OriginalStatement),
    Reduced(ReducedStatement),
    Extended(ExtendedStatement),
}

impl<'de> Deserialize<'de> for Statement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match std::hint::black_box(&VERSION).last() {
            Some(b'1') => Deserialize::deserialize(deserializer).map(Self::Original),
            Some(b'2') => Deserialize::deserialize(deserializer).map(Self::Reduced),
            _ => Deserialize::deserialize(deserializer).map(Self::Extended),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct OriginalStatement {
    payment: Payment,
    legacy: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct ReducedStatement {
    payment: Payment,
}

#[derive(Serialize, Deserialize)]
pub struct ExtendedStatement {
    payment: Payment,
    note: Option<u64>,
}
