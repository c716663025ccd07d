use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::storage::{Value, merge};

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged<First, Second = serde_json::Value> {
    First(First),
    Second(Second),
}

#[derive(Serialize, Deserialize)]
struct Price<Amount> {
    amount: Amount,
    #[serde(skip_serializing_if = "Option::is_none")]
    tip: Option<u64>,
    deposit: Option<Deposit>,
}

#[derive(Serialize, Deserialize)]
struct Deposit {
    cents: i64,
}

#[derive(Serialize, Deserialize)]
struct Refund<Order> {
    cents: i64,
    order: Order,
}

/// Returns whether the module of `Own`, which has written `value`, finds a name that the module of `Other` misreads.
fn has_misread_name<Own: Value, Other: Value>(value: &serde_json::Value) -> bool {
    let own = merge::reencode::<Own>(&cbor::encode(value), true).unwrap();
    let other = merge::reencode::<Other>(&own.encoded, true).unwrap();
    let mut tree = NameTree::new(&own).unwrap();
    tree.add_other_names(&NameTree::new(&other).unwrap().encode_names()).unwrap();
    tree.has_misread_name(&own.encoded, &other.encoded, &|probe| merge::reencode::<Own>(probe, true).ok())
}

#[test]
fn list_is_misread_exactly_if_one_of_its_elements_is() {
    type Offers<Amount> = Vec<Untagged<Price<Amount>>>;
    let elements = Vec::from_iter([2, 5_000_000_000u64].into_iter().flat_map(|amount| {
        [
            json!({"amount": amount}),
            json!({"amount": amount, "tip": 1}),
            json!({"amount": amount, "deposit": {"cents": 1}}),
            json!({"points": amount}),
        ]
    }));
    for combination in 0..elements.len().pow(3) {
        let list = [0, 1, 2].map(|index| &elements[combination / elements.len().pow(index) % elements.len()]);
        let expected = list.iter().any(|element| element["amount"].as_u64() > Some(u32::MAX.into()));
        let list = json!(list);
        assert_eq!(has_misread_name::<Offers<u64>, Offers<u32>>(&list), expected, "{list}");
        assert!(!has_misread_name::<Offers<u64>, Offers<u64>>(&list), "{list}");
    }
}

#[test]
fn new_field_with_the_name_of_a_field_of_another_variant_is_no_misread() {
    #[derive(Serialize, Deserialize)]
    struct OldGift {
        points: u64,
        #[serde(flatten)]
        attributes: BTreeMap<String, u64>,
    }
    #[derive(Serialize, Deserialize)]
    struct NewGift {
        points: u64,
        cents: Option<u64>,
        #[serde(flatten)]
        attributes: BTreeMap<String, u64>,
    }
    type Entries<Gift> = Vec<Untagged<Gift, Untagged<Refund<u32>>>>;
    assert!(!has_misread_name::<Entries<NewGift>, Entries<OldGift>>(
        &json!([{"points": 1, "cents": 2}, {"cents": 3, "order": 4}])
    ));
}
