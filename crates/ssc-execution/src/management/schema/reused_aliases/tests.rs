use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::*;

fn reencode_value<T: Serialize + DeserializeOwned>(value: &Bytes) -> Bytes {
    cbor::decode::<T>(value).map(|value| cbor::encode(&value)).unwrap_or_default().into()
}

fn is_alias_reused<Old: Serialize + DeserializeOwned, New: Serialize + DeserializeOwned>(value: Value) -> bool {
    let codecs = [reencode_value::<Old>, reencode_value::<New>];
    let value = Bytes::from(cbor::encode(&value));
    assert!(codecs.iter().all(|reencode| !reencode(&value).is_empty()), "both types must decode the value");
    let reencode = &mut |index: usize, values: &[Bytes]| Ok(Some(values.iter().map(codecs[index]).collect()));
    search_values(reencode, &[Bytes::new(), value], &mut 0).ok().unwrap()
}

#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum OriginalTier {
    Pro,
    #[default]
    #[serde(other)]
    Team,
}

#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum RenamedTier {
    #[default]
    Team,
    #[serde(alias = "Pro")]
    Plus,
}

#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum ReusedTier {
    #[default]
    Team,
    Plus,
    Pro,
}

#[derive(Serialize, Deserialize)]
struct OriginalRecord<Content> {
    state: Option<Content>,
}

#[derive(Serialize, Deserialize)]
struct RenamedRecord<Content, Added: Default> {
    #[serde(alias = "state")]
    status: Option<Content>,
    #[serde(default)]
    added: Added,
}

#[test]
fn default_field_is_not_paired_with_a_renamed_field() {
    type Renamed<Added> = RenamedRecord<OriginalTier, Added>;
    type Original = OriginalRecord<OriginalTier>;
    let value = json!({"state": "Pro"});
    assert!(!is_alias_reused::<Renamed<Option<String>>, Original>(value.clone()));
    assert!(!is_alias_reused::<Renamed<u32>, Renamed<Option<u32>>>(value.clone()));
    assert!(!is_alias_reused::<Renamed<OriginalTier>, Renamed<Option<OriginalTier>>>(json!({"state": "Team"})));
    assert!(!is_alias_reused::<RenamedRecord<RenamedTier, Option<u32>>, Original>(value.clone()));
    assert!(!is_alias_reused::<RenamedRecord<RenamedTier, u32>, RenamedRecord<RenamedTier, Option<u32>>>(value));
}

#[test]
fn rollback_to_an_enum_with_a_catch_all_variant_reuses_no_alias() {
    assert!(!is_alias_reused::<RenamedTier, OriginalTier>(json!("Pro")));
    assert!(!is_alias_reused::<BTreeSet<RenamedTier>, BTreeSet<OriginalTier>>(json!(["Pro", "Team"])));
}

#[test]
fn reused_alias_is_found_beside_a_default_and_in_a_reordered_set() {
    #[derive(Serialize, Deserialize)]
    struct ReusedRecord {
        state: Option<RenamedTier>,
        status: Option<RenamedTier>,
        added: Option<u32>,
    }
    let value = json!({"state": "Pro"});
    assert!(is_alias_reused::<RenamedRecord<RenamedTier, u32>, ReusedRecord>(value.clone()));
    assert!(is_alias_reused::<RenamedRecord<RenamedTier, u32>, RenamedRecord<ReusedTier, Option<u32>>>(value));
    assert!(is_alias_reused::<BTreeSet<RenamedTier>, BTreeSet<ReusedTier>>(json!(["Pro", "Team"])));
}

#[test]
fn rename_in_the_same_upgrade_does_not_hide_a_reused_alias() {
    #[derive(Serialize, Deserialize)]
    enum TwiceRenamedTier {
        #[serde(alias = "Plus")]
        Basic,
        Pro,
    }
    assert!(is_alias_reused::<RenamedTier, TwiceRenamedTier>(json!("Pro")));
    assert!(is_alias_reused::<OriginalRecord<RenamedTier>, RenamedRecord<ReusedTier, u32>>(json!({"state": "Pro"})));
    assert!(!is_alias_reused::<OriginalRecord<RenamedTier>, RenamedRecord<RenamedTier, u32>>(json!({"state": "Pro"})));
}

#[test]
fn required_field_may_not_reuse_an_alias() {
    #[derive(Serialize, Deserialize)]
    struct RequiredRecord {
        state: u32,
    }
    #[derive(Serialize, Deserialize)]
    struct ReusedRecord {
        state: u32,
        status: Option<u32>,
    }
    assert!(is_alias_reused::<RenamedRecord<u32, u32>, ReusedRecord>(json!({"state": 100})));
    assert!(!is_alias_reused::<RenamedRecord<u32, u32>, RequiredRecord>(json!({"state": 100})));
}

#[test]
fn other_aliases_in_a_list_do_not_hide_a_reused_one() {
    #[derive(Serialize, Deserialize)]
    enum Letter {
        #[serde(alias = "a")]
        A,
        #[serde(alias = "b")]
        B,
        #[serde(alias = "c")]
        C,
        #[serde(alias = "d")]
        D,
    }
    assert!(is_alias_reused::<(RenamedTier, RenamedTier), (ReusedTier, RenamedTier)>(json!(["Pro", "Pro"])));
    assert!(is_alias_reused::<(RenamedTier, RenamedTier), (RenamedTier, ReusedTier)>(json!(["Pro", "Pro"])));
    let value = json!([["a", "b", "c", "d"], "Pro"]);
    assert!(is_alias_reused::<(Vec<Letter>, RenamedTier), (Vec<Letter>, ReusedTier)>(value));
}
