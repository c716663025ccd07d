use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::*;

pub fn reencode_value<T: Serialize + DeserializeOwned>(value: &Bytes) -> Bytes {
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

/// A struct whose required field has the name of the alias of [`RenamedRecord`].
#[derive(Serialize, Deserialize)]
struct RequiredState<Others> {
    state: u32,
    #[serde(flatten)]
    others: Others,
}

#[derive(Serialize, Deserialize)]
struct OmittedStatus {
    #[serde(default, skip_serializing_if = "is_zero")]
    status: u32,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

#[test]
fn omitted_field_does_not_hide_a_reused_alias() {
    #[derive(Serialize, Deserialize)]
    struct RenamedStatus {
        #[serde(alias = "status", skip_serializing_if = "Option::is_none")]
        status_code: Option<u32>,
    }
    type Old = RenamedRecord<u32, u32>;
    type Reused = RequiredState<OmittedStatus>;
    assert!(is_alias_reused::<Old, Reused>(json!({"state": 100})));
    assert!(is_alias_reused::<Old, RequiredState<RenamedStatus>>(json!({"state": 100})));
    for nonzero_index in 0..=40 {
        let list = Value::from_iter((0..40).map(|index| json!({"state": u32::from(index == nonzero_index)})));
        let is_reused = is_alias_reused::<[Vec<Old>; 2], (Vec<RequiredState<()>>, Vec<Reused>)>(json!([list, list]));
        assert_eq!(is_reused, nonzero_index < 40, "{list}");
    }
}

#[test]
fn rollback_to_a_required_field_reuses_no_alias() {
    #[derive(Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct StrictRecord {
        state: u32,
    }
    #[derive(Serialize, Deserialize)]
    struct OmittedDefault {
        #[serde(skip_serializing_if = "Option::is_none")]
        added: Option<u32>,
    }
    type Old = RenamedRecord<u32, u32>;
    for value in [json!({"state": 0}), json!({"state": 100})] {
        assert!(!is_alias_reused::<Old, StrictRecord>(value.clone()));
        assert!(!is_alias_reused::<Old, RequiredState<BTreeMap<String, u32>>>(value.clone()));
        assert!(!is_alias_reused::<Old, RequiredState<OmittedDefault>>(value));
    }
}

#[test]
fn query_count_of_a_rollback_does_not_depend_on_the_list_length() {
    let codecs = [reencode_value::<Vec<RenamedRecord<u32, u32>>>, reencode_value::<Vec<RequiredState<()>>>];
    let mut query_count = 0;
    let reencode = &mut |index: usize, values: &[Bytes]| {
        query_count += 1;
        Ok(Some(values.iter().map(codecs[index]).collect()))
    };
    let value = cbor::encode(&vec![json!({"state": 100}); 40]).into();
    assert_eq!(search_values(reencode, &[value], &mut 0).ok(), Some(false));
    assert_eq!(query_count, 4);
}

#[test]
fn reused_alias_may_end_with_any_character() {
    #[derive(Serialize, Deserialize)]
    enum Renamed {
        #[serde(alias = "Café")]
        Thé,
    }
    #[derive(Serialize, Deserialize)]
    enum Reused {
        Café,
        Thé,
    }
    assert!(is_alias_reused::<Renamed, Reused>(json!("Café")));
    assert!(!is_alias_reused::<Renamed, String>(json!("Café")));
}

/// See journal/bug-recheck-10-omitted-field-hides-reused-alias.md.
#[test]
#[should_panic(expected = "the alias of the catch-all variant is reused")]
fn reused_alias_of_a_catch_all_variant_is_found() {
    #[derive(Serialize, Deserialize)]
    enum CatchAllTier {
        #[serde(other, alias = "Pro")]
        Plus,
    }
    assert!(is_alias_reused::<CatchAllTier, ReusedTier>(json!("Pro")), "the alias of the catch-all variant is reused");
}

/// See journal/bug-recheck-10-omitted-field-hides-reused-alias.md.
#[test]
#[should_panic(expected = "the alias of the changed variant is reused")]
fn reused_alias_of_a_variant_with_changed_content_is_found() {
    #[derive(Serialize, Deserialize)]
    enum Renamed {
        #[serde(alias = "Pro")]
        Plus(u32),
    }
    #[derive(Serialize, Deserialize)]
    enum Reused {
        Plus(String),
        Pro(u32),
    }
    assert!(is_alias_reused::<Renamed, Reused>(json!({"Pro": 1})), "the alias of the changed variant is reused");
}
